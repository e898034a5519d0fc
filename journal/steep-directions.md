# Damping a matrix's steep directions

**Decision:** from 128 sites on, and without a parent, each matrix remembers the eighth of its input and output directions that made most of its last ten totals. Its step divides the momentum by their energies before making it orthogonal.
Views get more of the bits, and a regression takes longer steps if its passes are few. `merge/align/whole/steep.py` has the arithmetic.

Small figures are 100 × R², or accuracy, in one run on seed 1 of [the twin](size.md#the-twin), at a width of 128 with 256 rows a member and shifts. `experiments/size/steep.patch` has its options, and `steep.txt` every line. Differences of 0.3 may be chance.

## Where the points went

| | `wakes`, 800 passes | `loads`, 800 | `wakes`, 400 | `loads`, 400 |
| --- | --- | --- | --- | --- |
| Centralized, with as many steps and rows | 94.1 | 93.1 | | |
| Exact passes | 94.4 | 91.5 | 88.7 | 88.2 |
| Only views rounded | 93.3 | 90.6 | 85.5 | |
| Only gradients as factors | 92.7 | 91.1 | 86.1 | |
| Both, as in 0.14.0 | 91.6 | 90.3 | 83.2 | 85.2 |

`wakes` is short of steps: twice the passes with half the members score 88.7 for 83.2. `loads` loses most because a pass sees few of its designs, and gains only 1.0 from that exchange.
Both are very sensitive to the newest total's share in a step. Without any, they lose 2.3 and 1.8. So the weights swing along steep directions, and a stale view makes that worse.

## What each change gains

At 400 passes and equal bits, each on top of those above it:

| | `wakes` | `loads` | `gearbox` |
| --- | --- | --- | --- |
| 0.14.0 | 83.2 | 85.2 | |
| Longer steps: 0.13, 0.09 and 0.1 for 0.06 | 85.1 | 85.3 | 97.0 |
| Damping by the power 0.6, and views shaped by the same directions | 87.5 | 85.8 | 97.1 |
| By the power 1, with 0.2 of the newest total | 88.0 | 86.0 | 96.9 |
| 0.63 bits up and 1.2 down, for 0.77 and 1.04. Members keep 0.95 of their errors | 88.7 | 86.9 | 96.7 |
| **No direction is damped over 40 times** | **88.3** | **86.9** | |

In the last row but one, `loads` and `gearbox` had a second step of subspace iteration for their factors. It is worth 0.2 on `wakes`, and does not ship.
At 800 passes, damping alone takes `wakes` from 91.6 to 93.0, and a rate of 0.1 to 93.8. `loads` goes from 90.3 to 90.6 at either rate. So a regression's steps grow by the root of 1,800 over its passes, up to 2.2 times. A classifier already finds its own length.

On `gearbox` with 4.3M parameters, 200 passes and rounded views, damping scores 21.3 after a fifth of the passes, for 14.6. It ends at 72.2 for 70.2, where exact views give 76.5.

**Why there is a floor.** A test on a noiseless quadratic ended a hundred times too far from its least loss. The largest error made most of the totals, and so was damped until the step no longer saw it. The floor mends that, and may cost `wakes` 0.4.
A quadratic with mild curvatures and a long way to go is still learned half as fast. One with very steep directions ends 13 times nearer.

**Why it sets in slowly.** With full whitening from the first pass, `wakes` scored 34 after 80 passes, for 44. Earlier trials of whitening may have lost for that reason, and because they also whitened the step afterwards. That makes the views' even errors large against it.

**Cost.** A state takes 1.5 more bits a weight, which is 2% of the passes' bytes where it travels with each pass. An owner takes two thin decompositions in each step.

## On the shipped code

These are single runs of [the learning simulator](../docs/accuracy.md#simulated-with-whole-passes) at 600 sites, on seeds that nothing was tuned on. The earlier figures are of drafts of 0.14.0, so they are no exact twins.
Both runs of `wakes` had a `down_grid` of 1.53, where 1.55 ships. The machine had no time for `loads` and `gearbox` with all their rows.

| | Before, sealed | Passes | After, before the seal | After, sealed | Passes |
| --- | --- | --- | --- | --- | --- |
| `wakes` | 97.13 | 783 | 97.76 | **97.41** | 809 |
| `wakes`, on 2.5 models | 87.85 | 325 | 93.92 | **93.10** | 379 |
| `gearbox`, on 2.5 models, resumed once | 94.11 | 325 | 94.64 | 94.58 | 393 |
| `loads`, before with 2,048 rows and after with 512 | 96.97 | 795 | 96.99 | 96.88 | 816 |
| `gearbox` on seed 811, with 128 rows | 98.54 | 803 | 98.37 | **98.33** | 843 |

- **The aim of 1.5 points is missed on both regressions.** `loads` does as well on a quarter of its rows, but has not been shown to gain. `gearbox` loses 0.2, as its small copy did when gradients got fewer bits. `pumps` and `narrow_gearbox` were not run.
- **The next bottleneck is the result's rounding.** It costs `wakes` 0.35 at 6.5 bits and 0.8 at 5.5, where 8 bits had cost 0.03. One more bit costs 2% of the passes on 5 models, and should win back three quarters of that. [It did](result-bits.md).
- After that, try a classifier with its old share of the bits.

## What gained little or nothing

On `wakes` at 400 passes, unless it says otherwise.

| Idea | Gain |
| --- | --- |
| Whole covariances, from totals or from members, for an eighth of the directions | 0.7 to 1.2 at a mild power, which a higher power wins back. A state would be a third longer |
| A quarter of the directions; a sixteenth | -0.2; -0.3 |
| A memory of 5 steps; of 100, for 20 | 0.0; -1.5 |
| Whitening each total by its own members, which needs no state | -0.6 |
| Scaling rows and columns as well | -1.6 |
| Shaping a change's rounding on both sides | -0.4 to 0.2 |
| Predicting a change from the last one | 0.1. It explains 4% of the energy |
| Exact views along the steepest 6% of both sides, given for free | 1.4 of the 3.2 that views cost |
| Factors between shared whitenings, given for free | 0.2 |
| A convex fall of the rate; a late fall | -0.5; -0.4. `loads` -0.2; -0.6 |
| A momentum of 0.96 | -1.5. `loads` -0.5 |
| A decay of 0; of 1.5 | -0.4; -1.7 |
| 0.45 bits up and 1.4 down | -0.7. `loads` 0.0 |

Trellis coding would save about 5% of the bytes, by arithmetic, and was not built. Nor was an average of the last weights.

## Half the bytes

Of 2.5 models at 1M parameters, gossip takes 0.07 and the commit 0.12. Cutting gossip to its least would buy under 3% more passes, so it stays. The reserves, the result and a latecomer's copy take 0.65, and each guards a promise.
The planner now weighs a cell's members by the power 0.5, for 0.6. The old power suited `loads`, while `wakes` gains far more from smaller cells. Damped states had also cost cells of 20 a lap, which showed how narrowly they won.
Shifts matter more with damping. At 400 passes and equal bits, `wakes` scores 85.5 without them, 88.0 with shifts of four laps, and 89.0 with eight. `loads` scores 86.4, 86.7 and 86.9. So a damped plan takes shifts from 16 laps on, for 28.

**On real nodes,** eight sites of `tiny` were made to damp, and two were killed for five seconds. They ended with one model that scored 81.3, where their undamped twin scored 81.0.

**Tests.** `tests/merge/whole/test_steep.py`.
