# A long tail of classes among uneven sites (bug 123)

**Decision:** none of these closes the gap of `echoes`, which stays open. Together they gain 6 of its 21 points here.
Half of that is from letting the layers before a BatchNorm fade. **That ships in 0.12.0,** for runs of 2,000 passes or more without a parent. It has had no run on real nodes.

## The problem

A developer's rerun of `echoes` on 9b629775 scored 76.6 (45.3 balanced), where centralized training has 94.2 (81.9). Its cells hold from 5,200 to 35,000 rows, and each gets two turns of 119 passes.
So the smallest goes through its rows over 40 times in a turn. One of 6,000 rows raised its own withheld loss from 2.3 to 3.1. And with BatchNorm only the last layer fades, so nothing removes what was learned by heart.

## What was tried

Each figure is one run of `python -m experiments.tail.turns` on 9b629775: 600 sites, seed 1, 5 models, pooled cells, a quarter of the usual rows, and no seal. A point may be chance.
`experiments/tail/results.txt` has the lines.

| Change | Added to | Accuracy (balanced) | Gain |
| --- | --- | --- | --- |
| None | | 73.6 (40.7) | |
| **A.** All matrices fade, as they do without BatchNorm | None | 76.7 (44.4) | **+3.1** |
| B. A turn's rate goes by its rows, up to 30,000 | None | 72.8 (37.3) | -0.8 |
| C. A fixed decay of 3 | B | 76.2 (42.6) | +3.4 |
| A decay of 6, and a `reach` of 5 | C | 77.5 (44.9) | +1.3 |
| The odds among wrong classes are held near those of the model that was handed in | C | 77.3 (44.6) | +1.1 |
| Turns adjust the loss for each site's classes | C | 75.1 (42.5) | -1.1 |
| Turns of two cells | C | 73.9 (39.1) | -2.3 |
| Four laps, with hand-overs of 3.5 bits. Stopped at five sixths | C | 67.2, where C had 69.8 | |
| The held odds | A | 77.3 (45.3) | +0.7 |
| 3 more of decay, and a `reach` of 5 | A | 78.9 (47.3) | +2.2 |
| Both of those | A | 79.6 (49.5) | +2.9 |

A is applied only to runs of 2,000 passes or more, since a decay [took `vibration` to chance](aligning.md) in a short one. It costs no bytes. Before the seal, and at 600 sites unless a row says otherwise:

| | Without | With A |
| --- | --- | --- |
| `echoes` on seed 701, run once after the rule was fixed, with all rows and 5% dead | 79.0 (44.7) | **80.8 (48.6)** |
| `echoes` on seed 1, with all rows: on 9b629775 after the seal, and on 23c9ecc3 | 76.6 (45.3) | **78.2 (48.1)** |
| `vibration` on seed 1, with a quarter of the rows | 94.54 | 94.51 |
| `echoes` at 256 sites, with 2,274 planned passes | 72.0 (40.9) | **74.4 (43.7)** |
| `vibration` at 256 sites, with 2,869 | 89.2 | 89.3 |
| `experiments/workloads/noisy_bearing.py` at 256 sites, on 20 models. It learns its rows by heart | 30.6 | **34.6** |

Those at 256 sites are on seed 702 and ccfa3b39, with 5% dead. Only the last has fewer rows in a pass.

What no fleet can have shows where the rest is:

| For free | Added to | Accuracy (balanced) | Gain |
| --- | --- | --- | --- |
| Every turn draws its rows from all sites | C, without B | 84.2 (58.2) | +8.0 |
| Passes of eight times the size | C | 79.3 (50.1) | +3.1 |
| BatchNorm on each pooled batch's own statistics | C | 75.8 (42.1) | -0.4 |

- The first guess, that small cells' turns do the harm, was wrong. B keeps their losses from rising, and gains nothing.
- So was the second, that fixed statistics learn slowly. They cost only the decay.
- The largest known part is that a turn stays with one cell's rows. More laps would mend that, but a hand-over costs as much as 62 passes. Fixed costs and reserves leave aligning 1.8 of the 5 models.
- The held odds need a second forward pass, and a loss that a user's own loop does not give. The stronger decay was tried on no other workload.

**Tests.** `test_a_layer_before_batchnorm_fades_only_in_a_long_run`. `test_small_copies_of_hard_workloads_end_within_two_points` is expected to fail. Its 24 sites are one cell, so it shows the miss but not the turns' part in it.

Not tried: dealing cells by their rows, which a plan does not know, and coding a hand-over against the last lap's. [Another entry](long-tail-and-small-fleets.md) has a long tail in whole passes.
