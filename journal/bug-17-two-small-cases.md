# Two small fleets miss the 2 points

**Found by** `tests/learning/test_accuracy.py`. Both are still open. Each figure is one run of the learning simulator.

## Small `digits` on five models

**Cause.** It is not BatchNorm. The average scores 56.3, 57.9 with statistics measured on pooled rows, and 52.7 with no BatchNorm at all. The model has 81 kB, and what is
held back for the cap, the commit's repairs and upkeep leaves 40 kB of five models. That pays for 8 rounds of gossip, and not for the seal's reserve of 66 kB, so there are no passes.
With 6, 7 and 8 models it scores 92.1, 94.3 and 95.0, against 96.7.

**A try that failed: buy passes with the commit's precision.** At 1.5 bits the least number of passes fits. That helps classifiers with few classes at each site, and harms runs that did well.
All but the first row have the least budget at which those passes fit.

| | As planned, with no passes | 1.5 bits, and 16 to 19 passes |
| --- | --- | --- |
| Small `digits`, 5 models | 56.3 | 89.4 |
| `tiny`, 2.7 models | 32.7 | 47.6 |
| `clusters`, 56 models | 71.8 | 76.9 |
| `thermometer`, 11.7 models | 96.4 | **94.9** |
| `factors`, 3.1 models | 98.0 | **93.0** |

Fewer passes at 2, 2.5 and 3 bits gave `digits` 79.9, 68.6 and 64.1.

**Why such a plan is not refused.** `factors` is within a point of its baseline with 2 rounds and no passes, and `digits` fails with 8. What differs is the skew of their rows, which no plan sees.

**Test.** `test_small_digits_on_five_models_end_within_two_points`, which is expected to fail.

## A loop with AdamW, in cells of four

**Cause.** On five models it is neither the loop nor the cells. It scores 84.0 against a baseline of 87.4, and the default recipe 84.2 on the same plan. Both run out of passes, after 101, while their withheld loss still falls.
With 6 and 8 models the loop scores 85.4 and 84.9, and with 8 the recipe scores 85.8. Its average stays near 62, where the recipe's is 76: see [a user's own AdamW](own-optimizers.md).

**A try that failed.** Hand-overs take 46% of aligning's bytes here, so passes of all sites would number 120. Planned that way, the loop scored 84.0 again, and the recipe 84.9.

**Test.** `test_a_loop_with_adamw_on_five_models_ends_within_two_points`, which is expected to fail.
