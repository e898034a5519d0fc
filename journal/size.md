# The gap against the model's size (bug 122)

**Decision:** a large model is cut into blocks of up to 1,024 rows and columns, for 512, where that costs no pass and leaves four owners. Models of about 1M are planned as before.
**This is confirmed only on scaled-down models.** Nothing of 10M or 50M has been scored with it, since no GPU could be had. Bug 122 stays open.

## The problem

`large_gearbox` (9.7M) scored 87.9 on 600 real nodes, where `gearbox` (1.1M) scores 97 to 98.6. An earlier study, which was not kept, found that exact gradients do as well at 4M as at 1M.
It also found that more rows in a pass help a little: 31.6 for 26.1 after a tenth of the passes. So a pass takes a row for each 1,024 weights.

A matrix of the small model is one block. One of the large model is six, and of a model of 50M about 28. Each block sends its own directions, though its neighbours have the same ones.

## What was tried

Small blocks in a small model show the same loss at a fraction of the work. Each figure is one run of `python -m experiments.whole.size` on seed 1: 600 sites, 800 passes and rounded views.
`experiments/whole/size.txt` has the lines. Bits are entropies for each weight of a gradient, and are 0.76 to 0.80 unless given.

| Width of the model | 128 | 128 | 128 | 256 |
| --- | --- | --- | --- | --- |
| Blocks in a matrix | 1 | 8 | 32 | 8 |
| Exact gradients | | 98.43 | 98.35 | |
| Factors of each block, as shipped | 98.48 | 97.49 | 94.91, at 0.70 | 95.95 |
| **Factors of the whole matrix,** with a step for each block | | 98.25 | | 97.66 |
| Plain rounding, at 0.84 | 97.99 | 97.76 | | |
| A third of the factors, and the rest rounded | 98.39, at 0.84 | 97.78, at 0.84 | | 96.69 |
| The same, scaled by row and column | | 97.78 | | |
| A sixth of the bits as finer factors, and the rest rounded | | 97.79 | 97.70, at 0.92 | |

- The cut costs nothing with exact gradients, and 0.8 to 1.7 points with factors at 8 blocks. That is more in the wider model.
- Factors of whole matrices win nearly all of it back. Larger blocks give that with no new message.
- Rounding the rest wins back less, gains nothing on a whole matrix, and loses next to nothing as blocks shrink. It is not shipped.
- The guess that plain rounding would beat factors held only for cut matrices, and on more bits.

## Which side

For 600 sites at 2 Mbit/s in 72 hours, on 5 models, the planner gives:

| Side | 512 | 1,024 | 1,536 | 2,048 |
| --- | --- | --- | --- | --- |
| 10M: laps, and seconds a visit | 40, 29 | 40, 51 | 40, 89 | 27, 161 |
| 50M | 40, 90 | 40, 90 | 36, 118 | 26, 166 |

1,536 would leave a model of 10M no time for bad weather.

**Cost.** At 10M, fewer owners make the passes three quarters longer, so the cutoff comes earlier. An owner holds 128 MB of gradients at once, for 32.
Coding took no longer for each weight: 51 ns for 81 at a member, and 1.6 s for four times 0.47 at an owner, in one run on a busy core.

**Test.** `test_wide_matrices_are_cut_into_the_largest_blocks_that_cost_no_passes`.

## Left to do

- Score 10M with both sides, and give it a baseline. Even whole matrices ended lower at width 256 than at 128, so the cut may not be the only cause.
- A matrix of a model of 50M is still 8 blocks. Rounding the rest of such blocks gained 0.3 and 0.7 above.
- A small model in a hurry gets blocks of 256 or 128 for 30% more visits. By the table, that may lose more than it gains.
- A baseline at 10M is about 19 PFLOP, and its passes 13. That is over ten core-hours each in bfloat16, and a second round of asking for a GPU got none.
  `test_a_gradient_in_eight_blocks_arrives_nearly_as_well_as_in_one` is expected to fail: the factors of eight blocks leave out 2.8 times the energy that those of one do.
