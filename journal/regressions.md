# The last tenths of `loads` and `wakes` (bug 123)

**Decision:** the momentum stays at 0.92. One that rises is kept as `experiments/whole/momentum.patch`. The miss is open.

## The problem

A developer's reruns on 9b629775 ended 2.14 and 2.41 points short, where 2e0aa99 had 2.04 and 2.20 with about 6% more passes. [An earlier round](tuning-whole-passes.md) found that `loads` is bound by how many sites a step has seen, and `wakes` by the number of steps. It left control variates untried.

## What was tried

Each figure is 100 × R² in one run of `python -m experiments.tail.visits` on 9b629775. That is the shipped coding on real bytes, at 600 sites and seed 1, with a quarter of the weights, 512 rows a member, and no gossip or seal.
`experiments/tail/results.txt` has the lines. In the earlier round, two draws of such a copy differed by 0.02 on `loads` and 0.25 on `wakes`, and a point was worth two thirds and a quarter of a real one.

| Change | `loads` | `wakes` |
| --- | --- | --- |
| None | 94.99 | 88.60 |
| A momentum that rises from 0.85 to 0.97, for 0.92 | **95.16** | **89.37** |
| A control variate for each cell, given for free: 0.7 of what its past totals had apart from the others' is taken out | 94.88 | |

- A cell's total has a cosine of only 0.05 to 0.2 with that past part. Too little of its skew outlasts a lap for a variate to remove.
- The rising momentum would be worth about 0.1 on the real `loads` and 0.2 on `wakes`, which closes neither gap.

**Test.** `test_small_copies_of_hard_workloads_end_within_two_points` is expected to fail. At its 16 sites `loads` gets sketched passes, and ends 20 short. No quick test shows the miss of whole passes at 600 sites.
