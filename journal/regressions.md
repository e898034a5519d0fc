# The last tenths of `loads` and `wakes` (bug 123)

**Decision:** the step of whole passes stays, and the miss is open. A momentum that rises over the run was built, measured at full size and undone.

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

## The rising momentum at full size

`experiments/whole/momentum.patch` has it, for a first attempt without a parent, and from 325 visits on. Each figure is one sealed run of `python -m experiments.whole.final` on seed 701, with the settings in [Accuracy](../docs/accuracy.md#simulated-with-whole-passes).
The runs with it are of ccfa3b39 and that change. The others are of 9b629775, with `gearbox` and `pumps` in float32, so they are no exact twins.

| | `loads` | `wakes` | `gearbox` | `pumps`, balanced |
| --- | --- | --- | --- | --- |
| Without | 96.87 | 96.93 | 98.61 | 97.62 |
| With | 97.00 | 97.11 | 98.45 | 97.58 |
| The gap with it | **2.01** | **2.23** | 1.21 | 1.57 |

- The small copies forecast the gains well. But it closes neither gap, and `gearbox` lost as much as `wakes` gained. A run of `narrow_gearbox` was stopped after a tenth, for want of cores.
- It also failed `test_a_site_with_a_flipped_sign_is_left_out_and_says_so`, with a slope of 0.33 for 0.5. That test's 150 visits keep their momentum of 0.92.
  But members seed their draws with a checksum of the steering, which had a new field. So the likely cause is another draw of rows, and any new field could fail that test. This was not tried apart.
- The runs above drew other rows for the same reason, so differences of 0.2 may be chance.

**Test.** `test_small_copies_of_hard_workloads_end_within_two_points` is expected to fail. At its 16 sites `loads` gets sketched passes, and ends 20 short. No quick test shows the miss of whole passes at 600 sites.
