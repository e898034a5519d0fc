# Small models in large fleets

**Decision:** from 128 sites on, a plan whose sketched passes would be under 1.5 kB narrows its core to 32 units, and takes bytes from gossip until they are that large.
Gossip keeps a tenth of what the two share, and 32 rounds. The rule is in `planning/choice.py`, since cde69373.

Each figure is one run of the learning simulator on seed 1 and 5 models, with each cell's gradient pooled. On `provinces` a point may be chance.

## The problem

`provinces` ended 12 points short at 600 sites. Its budget is 4.63 MB, which went as follows:

| Margin and last reserve | The seal's reserve | The commit | Upkeep and the observer | Gossip | Aligning |
| --- | --- | --- | --- | --- | --- |
| 0.82 | 0.77 | 0.82 | 0.44 | 0.71 | 1.07 |

That paid for one lap of passes of the least size, and gossip's bytes bought an average that scores 3. No layer has over 128 units, so there was no core, and the commit carried every weight.
The seal's reserve holds one more copy of the commit's sum, for a latecomer. `modes` could not afford turns at all.

## What each change gains

| `provinces`, 600 sites | Aligning, in models | Passes | Accuracy (balanced) |
| --- | --- | --- | --- |
| Before | 1.16 | 3,800 | 80.9 (51.5) |
| A tenth for gossip. This run began from the initial weights | 1.74 | 5,744 | 87.3 (66.9) |
| **And a core of 32 units** | 2.25 | 6,800 | **87.6 (68.9)** |
| Seed 701 with 5% dead: before | | | 80.4 (49.8) |
| Seed 701: as shipped, with 64 sites trained | 2.25 | 3,995, since turns widened | **87.7 (67.3)** |

So on `provinces` the core's gain is within chance. It stays for smaller models, where the floor of 32 rounds leaves gossip little to give: it adds over half to the bytes of `echoes`. Its gain there was not separated.

| Others | Local steps | Passes, before and after | The average | Final |
| --- | --- | --- | --- | --- |
| `echoes`, 600 sites, without the floor on rounds, which leaves 3,892 passes | 64 | 1,109, 4,326 | 13.3, 7.6 | 65.8, **75.9** |
| `echoes`, 128 sites | 1,024 | 434, 1,121 | 19.8, 17.0 | 65.6, **71.2** |
| `signals`, 128 sites | 1,024 | 1,041, 1,301 | 90.0, 83.7 | 93.9, **94.5** |
| `temperatures`, 128 sites | 1,024 | 252, 444 | 95.2, 94.7 | 99.4, 99.5 |

At 128 sites a sample of 16 or 24 trained. **The price is a poorer average,** which ships if the passes fail. The floor of 32 rounds is a guess at what scales and buffers need to agree.

## Whole passes lost

With pooled, unrounded gradients from the initial weights, the 17 laps that fitted gave `provinces` 69.7, and 72.2 whitened on both sides. On 24 laps, `echoes` scored 72.0.
Three hundred steps are too few for them, however good each is.

## BatchNorm in whole passes

In those same pooled runs. The second model is `gearbox`'s residual MLP with BatchNorm and ReLU, on 18 laps, where the one with LayerNorm and GELU scores 92.1.

| | `echoes` | `gearbox` with BatchNorm |
| --- | --- | --- |
| **The fleet's statistics, as constants** | 72.0 | 87.6 |
| With the fleet's slopes on the way back, a few passes old | 72.9 | 88.6 |
| Batches that mix several sites, which no fleet can have | 76.1 | |

A point did not seem worth two more statistics for each layer, so the slopes are not built.
In the whole simulator, at 300 sites and a quarter of the usual rows, that MLP scored 85.9 with whole passes and 82.7 with sketched ones.
But at 600 sites and as few rows `vibration` scored 92.0, where an earlier sketched run has 94.3. So BatchNorm still gets sketched passes.

## Small fleets, beside 0d75ece

That release comes first. Runs had 256 local steps, or 64 and pooled cells at 96 sites, and used commits from 6bc444d to dacf7955. None lost a point. A blank was not run, nor was any other workload.

| Sites | `turbine` | `wakes` | `provinces` | `signals` | `gearbox` | `echoes` | `temperatures` | `tiny` | `modes` | `flags` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 6 | 54.2, 59.7 | 36.4, 38.2 | 77.5, 80.5 | 94.2, 94.3 | 30.3, 30.3 | 31.3, 32.7 | 99.4, 99.4 | 57.6, 57.9 | 60.9, 60.3 | 95.3, 95.4 |
| 16 | 78.5, 78.2 | 63.5, 64.1 | 78.1, 77.8 | 94.1, 94.1 | 27.5, 29.1 | 48.6, 49.6 | 99.5, 99.5 | 62.5, 62.6 | | |
| 96 | 90.6, 90.5 | 77.1, 77.5 | 72.0, 71.7 | 92.9, 92.8 | | | | | | |

## Not tried

Fleets under 128 sites, whose plans did not change. A score for `modes`, which now makes 2,218 passes for 148. Real nodes at this size. A core of 16 units, which would add a tenth to the bytes.
Sharing a latecomer's download among neighbours would free another 0.4 models, but one finished site could then no longer serve it.
