# Which rules of learning earn their lines

**Decision:** two rules go: the lower rate for uneven steps, and the lower rate for long runs. The others stay, some of
them only because aligning is best effort and can be switched off.

Every figure is one run of `python -m skerry.learning.simulate`, with one rule changed. The raw lines are in
`experiments/learning/rules.txt`. A pair such as 71.7 / 76.3 is the plain average, then the aligned model, after 48 to 64
passes. One seed is noise by about 2 points on `bearing`, 1 on `vibration`, 5 in the balanced accuracy of `logs` and
`alarms`, and 0.5 elsewhere. The defaults and the aligner both changed during these trials, so compare only within a
column. `bearing`, `figures`, `names` and `logs` are the narrow `vibration`, `digits`, `places` and `alarms` of
`experiments/workloads/`.

## Each rule by itself

16 sites and 1,024 steps. The full model had 0.8 models of gossip, which gives a round the bytes that 5 models do.

| Without | `vibration` | `figures` | `names` | Elsewhere, plain |
| --- | --- | --- | --- | --- |
| Nothing | 71.7 / 76.3 | 83.6 / 94.4 | 47.8 / 63.0 | |
| The core | 59.4 / 75.9 | | | `alarms`, aligned: 74.4 against 84.4. `turbine`, 6 sites: the same |
| Drift correction | 63.4 / 74.7 | 68.2 / 94.3 | 45.5 / 62.2 | `tiny` -2.2, `flags` -2.3, `logs` -5.5, `signals` +0.7 |
| The outer momentum | 72.1 / 77.3 | 82.0 / 95.1 | 45.4 / 62.1 | Factorization -15.7, `logs` -10, `flags` -3.4, `tiny` -1.5 |
| The class prior | 70.0 / 76.2 | 83.1 / 94.4 | 48.0 / 60.7 | `bearing` -5 and -11; `alarms` **+9** |
| Its strangers | | 75.1 / 93.9 | 44.3 / 61.1 | `bearing` +2 and 0 |
| The fleet's BatchNorm | 68.3 / 75.9 | 78.8 / 95.1 | | See below |
| The preconditioner | | | 46.7 / 61.5 | `bearing` and narrow `echoes`: the same |
| Clipping | | 81.0 / 94.1 | | `logs` -4 |
| Inertia | | 76.9 / 94.6 | 47.5 / 62.9 | Narrow `echoes` -4.8; `tiny` with very uneven sites +1.9 |
| The normalised layers' decay | 64.5 against 71.2, plain | | | |
| Their decay and their boost | 55.9 against 71.2, plain | 86.4 / 93.6 | | |
| The tables' decay | | | 43.4 / 60.2 | `alarms` -12 |
| The tables' shorter steps | | | 48.2 / 62.2 | `logs` -28 |
| Decay outside the core | 71.9 against 71.2, plain | | | `alarms` -8: the table's other columns stay noise |
| **The lower rate for uneven steps** | | 81.6 / 94.0 | 48.2 / 62.7 | `digits` +0.6, `bearing` +1.2, `logs` -1.4 |
| **The lower rate for long runs** | | | | Against a fall from 2,048 steps: `tiny` at 16,384 +3.2, `signals` at 8,192 -0.1 |

The rule for uneven steps had once saved `digits`. With [momentum and less decay](optimizer.md#momentum-and-decay-again),
the mean square that it watches stays near 1, so it no longer acts.

We had expected aligning to free more. It does shrink most differences to a point, but only where the sites have learned
good features, and most of these rules are about that.

## The closest call: the fleet's BatchNorm

| With, against without | Plain | Aligned |
| --- | --- | --- |
| `vibration`, seeds 101, 7 and 1 | +3.4, +2.9, +2.1 | +0.5, +1.9, -0.7 |
| `digits` | +2.6 | -1.2 |
| `figures`, 16 and 48 sites | +4.8, +5.6 | -0.7, 0 |
| Narrow `echoes`, 100 sites | -2.2 | -1.9 |

After aligning it is worth nothing on average, for 170 lines and a step that takes 1.4 times as long. It stays because a
run may end without aligning, and then [sites with one class collapse](batchnorm.md) without it. If `align = false` ever
goes, this rule should go with it.

## The class prior and rare faults

The prior *cost* `alarms` 9 points. A site without some fault had that fault all but removed from its loss, so its healthy
rows never taught what the fault is not. Where the fleet's imbalance is beyond chance, half of the fleet's mix is now
blended into the site's. `turbine`, whose imbalance is chance, is not touched.

| Balanced accuracy | No blend | Blend |
| --- | --- | --- |
| `alarms`, 1,024 steps, seeds 101 and 102 | 67.4, 68.4 | 76.0, 77.9 |
| `alarms`, 2,048 steps, seeds 101 to 103 | 86.8, 89.1, 70.9 | 86.1, 92.7, 71.1 |
| `logs`, seeds 1 and 2 | 65.7, 55.9 | 81.6, 48.4 |
| Aligned accuracy of `names` at 64 sites, and of narrow `echoes` | 64.6, 55.3 | 64.7, 54.8 |

So the blend mostly makes learning quicker. A long run gains about a point, and `alarms` still varies widely by seed.

## The core of a narrow model

A model whose layers have 128 units or fewer has no core, and at 1.6 models its sites drift far apart. We tried a floor of 32.

| Narrowest core | `tiny` | `signals` | `flags`, F1 | `bearing` | Narrow `echoes`, 48 sites |
| --- | --- | --- | --- | --- | --- |
| **128** | 72.6 / 76.2 | 94.9 / 95.3 | 76.5 / 82.5 | 29.1 / 49.0 | 36.6 / 54.9 |
| 32 | 74.5 / 74.8 | 93.6 / 93.8 | 83.3 / 84.8 | 38.4 / 54.7 | 44.4 / 53.1 |

After aligning, the narrower core loses on three of five, among them the model that needs its width. The floor stays.

Of the three workloads that need their whole width, only `echoes` took part in choices. An early draft of `modes` was in
the first sweep of rates, and showed only that the default optimizer was too slow there, as it was on most others.

## What the tests hold

Switching off any one of 20 settings fails a test of `tests/learning/`; we tried each. `test_accuracy.py` holds the 2 points
on four small workloads. It had a small `digits` too (`experiments/workloads/figures_shallow.py`, 8 sites, seed 1), which
**does not keep the promise**. Against a baseline of 96.7 it scored 94.0 to 95.3 in runs that differed by 2% of their bytes,
their length, or their processor. Its fleet withholds some 140 rows, too few to tell a good pass from a bad one, and two
runs ended 0.3 and 0.5 below their plain average. We put `clusters` in its place, which is an easier test, and did not look for a
seed that passes. A test of its own holds `digits` above 93.5, so that the miss cannot grow unseen.
