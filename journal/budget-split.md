# How the planner splits the budget

Gossip, the preview, the passes and the commit compete for the same bytes. Each figure here is held-out accuracy from one run of
`python -m skerry.learning.simulate`. Gossip is in models on the wire, and aligning in models of payload.

## Gossip against aligning

| Gossip, aligning | `provinces`, 16 sites | `turbine`, 16 sites |
| --- | --- | --- |
| None, 2.15 | 66.6 | |
| 0.5, 1.7 | 67.2 | |
| 1.1, 1.15 | 65.9 | |
| 0.7, 2.3 | | 79.5 |
| 1.5, 1.6 | | 79.5 |

The choice is flat on both. Even on `provinces`, whose plain average scores 3, gossip is worth about as much as passes: with
1.7 of aligning, 1.1 of gossip gave 71.7 where 0.5 gave 67.2. `vibration` and `alarms` depend on it far more, as the next table
shows. So gossip gets 45% of what the two share, which also keeps the merge above half.

## Against other ways to spend 3 models

16 sites, and seed 201, on which nothing was tuned. `alarms` is in balanced accuracy. In the second column one site dies while
aligning, and the commit rounds to 3.9 bits. A blank was not run.

| | Gossip 1.5, plain average | Gossip 1.5, aligning 1.5 | Local training, aligning 3 | Passes alone, 3 | Federated averaging, 4 uploads |
| --- | --- | --- | --- | --- | --- |
| `turbine` | 89.6 | 89.6 | 87.4 | 87.9 | 59.5 |
| `vibration` | 64.3 | 70.3 | | 19.6 | |
| `digits` | 87.4 | 95.9 | | 95.1 | |
| `alarms` | 75.4 | **72.8** | 55.8 | 53.7 | 39.5 |
| `places` | 41.3 | 68.8 | | 70.2 | |
| `provinces` | 1.7 | 68.8 | | 71.1 | 9.5 |

The settings are `gossip=1.5 align.models=1.5`, `gossip=0 align.models=3`, `steps=1 gossip=0 align.models=3` and `method=server gossip=4`.
Where sites are regions, gossip is worth no more than the passes that it displaces. A plan cannot know that beforehand.

## Within aligning

| Aligning, on `provinces` with 6 sites | 0.6 | 1.3 | 3 | 10 |
| --- | --- | --- | --- | --- |
| Passes | 173 | 256 | 362 | 256 |
| Accuracy | 61.1 | 74.3 | 78.9 | 80.8 |

At 1.3 models, 384 passes of lower rank scored as 256 did (72.8 and 72.3 against about 72.5), and 128 lost 5 points on 48 sites. Each
pass costs round trips, so there are 256 up to 1.5 models, and past that their number and their size grow alike.

The preview gets a fifth of aligning, and from 3 to 8 bits for each weight that trained. My first version sized it by the core
that gossip asked for, which a narrow model does not have. That gave it 1.5 bits, and the final model scored 6 where the passes
had reached 67.

## The commit's bits

Points lost against an exact average, after aligning.

| Bits | 1.5 | 2 | 2.3 | 3 | 3.6 | 4 |
| --- | --- | --- | --- | --- | --- | --- |
| `provinces`, 48 sites | 4.7 | | 1.3 | 0.3 | | 0.1 |
| `provinces`, 16 sites | | 8.3 | | 3.0 | 2.1 | |
| `places`, 16 sites | | 0.1 to 0.3 | | 0.1 | | |
| `vibration`, 16 sites | | 0 to 0.3 | | 0 | | |

Models that need all of their weights are the touchy ones. The error of the average falls with the root of the number of sites,
so the planner takes log2(1 + 56 / √sites) bits: 3.9 at 16 sites, 2.7 at 96 and 1.7 at 600. Half of that 56 is enough for the other
workloads. One more bit costs about 0.25 M with its slack, which is worth 0.7 points of `provinces` in passes, and 16 sites still
lose 2 points there (71.1 to 68.8 on seed 201). A fifth bit might have paid at that size, and I did not try it.

## Before aligning

Accuracy comes from gossip, yet the merge must carry more than half of the bytes. So the cheapest merge is not the best
one: it would cap gossip just below itself, and leave most of the budget unspent.

| Option, at 600 sites, 1M parameters and 5 models | Merge's floor | Gossip |
| --- | --- | --- |
| The leanest precision that keeps the accuracy, 3 bits | 0.87 T | about 0.7 M |
| **The precision that lets gossip be largest, 10.5 bits** | 2.13 T | 1.81 M |
| Lossless | 4.57 T | does not fit |

These are `skerry plan`'s figures at 500 kbit/s. The bits beyond the third buy no accuracy by themselves
([encodings.md](encodings.md)). A fleet that does not care which share is larger can set `precision` under `[merge]` and
`budget` under `[gossip]`, and get both a shorter window and more gossip.

The rest of the 5 models is 0.71 M held back for repairs, 0.23 M of reserves and 0.10 M of upkeep. The last two hardly
grow with the model, so at 50M parameters gossip gets 1.97 M.

### What the first real runs corrected

| First guess | Measured | Now |
| --- | --- | --- |
| The finished sum takes bits + log2(sites) + 1.5 | From -0.2 to +1.0 with gossip, at 12 to 600 sites; 2.3 more without gossip | + 0.6, or + 3.0 |
| Gossip and upkeep may reach 97% of the merge | With 5 of 96 sites killed at the cutoff, the fleet's merge bytes were 5% under the forecast, which would have left it under half | 92% |
| 0.8 acknowledgements a segment | Fewer at 2 Mbit/s, and about one at 500 kbit/s | 0.6, and 1 below 1 Mbit/s |
| 7 calls to each member of the cell | Under half of those bytes at 16 sites | 4 |

The constants were fitted to these same runs, of the 1M-parameter models on one shared 32-core machine:

| Run | Merge bytes a site, measured / forecast | Window, measured / forecast |
| --- | --- | --- |
| 16 sites, 2 Mbit/s, paced | 8.12 / 8.22 MB | 38.3 / 37.6 s |
| 16 sites, 20 Mbit/s, paced, convolutional | 7.86 / 8.16 MB | 4.8 / 4.9 s |
| 96 sites, 47 Mbit/s, paced, 5 killed | 7.83 / 8.24 MB | 22.8 / 2.1 s |
| 96 sites, 500 kbit/s, kernel links, no gossip | 9.17 / 8.29 MB, before the allowance for no gossip | 241 / 149 s |

The forecast assumes no faults, and a processor for each site. Both 96-site runs were on a machine loaded far past
its cores, so they do not show whether the window is forecast well at that size.
