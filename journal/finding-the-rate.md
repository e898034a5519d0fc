# The fleet finds its rate from enlarged matrices

**Decision:** each member also scores its withheld rows with all matrices 3% larger. While that lowers the loss, the matrices' steps get longer, up to four times. A classifier gets a decay of 2 from the start, unless that same change clearly raises its loss.
A second retreat keeps a third of the rate. The decay pauses while a class's sites are away.

*Twin* figures are from `experiments/whole/rates.py`: the shipped step and factors, exact views, 16 sites in cells of four, 700 passes of 256 rows a member, and a fixed decay. Its `gearbox`, `wakes` and `loads` have a width of 64.
Each is one run on seed 1, and `rates.txt` there has all of them. Differences under 0.5 may be chance.

## The problem

The fleet never raised its rate, and [the zoo's LSTM](architectures.md#the-lstm-still-misses-by-8-points) ended 8 points short. Comparing two models a lap apart cannot mend that, since it always favours the shorter step.

| Twin, at a rate of | 0.5 | 1 | 2 | 4 |
| --- | --- | --- | --- | --- |
| `gearbox`, with a decay of 4 | 94.1 | 93.8 | 93.0 | 92.3 |
| `wakes`, 0.3 | 66.3 | 70.0 | 71.7 | 73.3 |
| `loads`, 0.3 | 94.4 | 94.9 | 94.8 | 94.0 |
| The narrow transformer, 8 | | 96.4 | 97.7 | 97.7 |
| The LSTM, 2 | | 92.0 | 92.9 | 93.4 |
| The LSTM, 8 | | **79.9** | 91.4 | 93.2 |

A model with normalisation hardly minds the size of its matrices, so its rate matters little. One without it fails when the decay is large against the rate, since its matrices then stay too small.

## Which signal

All three compare two models on the same withheld rows.

| Signal | Result |
| --- | --- |
| The progress over one lap | It is about the same at every rate |
| How far the loss midway between a cell's last two views lies below theirs | Our first guess. At the best rate it is 0.7% for `gearbox`, 1.3% for the LSTM, 6% for `loads` and 11% for `wakes`, so no one target suits them. Later on it follows the decay, and not the rate |
| **The slope of the loss by the matrices' size,** both as logarithms | -1.4 for the failing LSTM, -0.3 for the transformer at a rate of 1, and within 0.3 of 0 wherever a classifier's rate is good. It needs no old view |

The slope also ends its own rise, because longer steps make larger matrices. We first aimed it at -0.1, since `gearbox` was best at -0.3. That never raised the transformer's rate. With chosen rows, `gearbox` scored 94.1 and 94.2 at rates of 1 and 2, so the aim is 0.
The regressions' slopes are above 0 at any rate, and they keep theirs. **So this signal misses the 3 points that the small `wakes` would gain.** At full size, a higher rate [gained it 0.1](steering-whole-passes.md#the-step).

Runs from a parent, attempts after a retreat, and models whose floor is lowered get no longer steps. Nor do passes that draw rare classes more often, since withheld rows have another mix.

## Decay without overfitting

The decay rose only once rows were taken twice. A site with millions of rows never takes one twice, so the real job would have had a decay of 0.3 throughout.

| Twin, with rows that seldom or never repeat | 0.3 | 2 | 3 or 4 | As shipped, with its rate |
| --- | --- | --- | --- | --- |
| `gearbox` | 80.9 | 84.1 | 84.3 | **84.0** |
| The LSTM | 93.7 | | | 94.4 |
| The narrow transformer | 96.9 | | | 96.9 |
| A random network's classes, without noise | 78.1 | 77.4 | | 77.4 |
| `provinces`, with exact gradients | 83.1 | | **73.5** | 82.6 |
| `wakes` | 70.0 | | 65.7 | 70.5 |

We hoped that the higher rate would rescue `provinces`. It does not: its borders are so sharp that any step of 6% does harm, and decay keeps the steps that long. The slope shows this, since a change of 3% raises its loss.
So the decay fades out between slopes of 0.1 and 0.2. `wakes` has a slope of 0.06 and loses by decay, so only a task that predicts classes gets it. **That is a prior from six small tasks, and it costs two of them half a point.**

## On the shipped code

These are single runs of the learning simulator, without fits. The rules were tuned on seed 1 of the twin. The zoo's earlier figures on seed 7 also predate chosen rows.

| | Before | After | The steps grew |
| --- | --- | --- | --- |
| The LSTM, on seed 1; on seed 7 | 90.4; 88.6 | 93.6; 93.5 | 3.4 times |
| The narrow transformer | **98.3**; 96.5 | **97.5**; 98.1 | 1.8 times |
| `gearbox` at 600 sites, with 128 rows a visit | 98.54 | 98.58 | 2.0 times |
| `narrow_gearbox` at 600 sites | 98.23 | 98.62 | 2.0 times |
| `wakes` at 600 sites | 97.10 | 97.13 | Not at all |

So only the LSTM's gain is beyond doubt. The transformer leaves a plateau at a time that varies from run to run. The fleets of 600 take their rows many times, and so had their decay before.

**The early decay first cost the state-space layer a point:** 96.3 for 97.3 on seed 7. Its frequencies take a sixth of the usual step, but decayed in full. Their decay now goes by the square of that share, as a stated rate's does. That scored 98.0, and 98.5 for 98.1 on seed 1.

## Retreats and absent classes

A second retreat left 2% of the rate. It now leaves 5%, and a third 1.7%. We thought that this was why a small MLP on eight skewed sites ended 3 points short. But on real nodes it still ended at 91.2.

One cause was that a retreat lowered the decay by the square of the rate's share. The model then grew overconfident, and retreated again or lost to its average. The decay now falls only as the rate does, except from a parent.
In the simulator, on seed 5 and with AdamW before the passes, its withheld loss then ended at 0.15 for 0.29, and it shipped 94.3 in place of its average of 91.0.

**The real fleet, with a Lightning loop, still ends at 91.2, where 93.8 is within reach.** Its two cells have unlike classes, and its average is very confident. One step at 4% of the rate took the other cell's loss from 0.38 to 0.94.
So it retreats twice within 14 passes, before it could learn to bear such steps. So after a retreat, harm now brings no other for 6% of the passes. That delay was a guess, and it is not enough.
A like fleet, run again with it, retreated after 6 and after 44 of 640 passes, and shipped 91.9 for an average of 90.0. Its withheld loss never came back to the average's 0.31: it was 0.57 at the second retreat, 0.39 at its lowest and 0.45 after 470 passes.
So the second retreat may not be the only cause.
A fleet that overfits within its first twelfth still passes for one whose withheld rows are unlike, and gets no decay.

Members are told which classes are mostly at absent sites. While any has under a quarter of its rows left, the decay is at its least. [An earlier trial](architectures.md#left-to-do) gained 0.3 to 1.7 points by that.

## What is left

The LSTM is short of steps more than of rate. With exact gradients the twin scores 94.5, and 95.8 in twice the passes. Three times the rate for its last layer gained 0.9. Another momentum, or another rate for vectors, gained nothing.
A tiny model spends most of a visit's bytes on calls, so finer gradients cost it few passes. With 2 bits for 0.75, the simulated transformer made 721 passes for 860, and scored 98.5 for 97.5. The LSTM gained 0.3. The planner does not choose the bits.

**Cost.** One more forward pass on the rows that steer, in the first 60% of the passes, and a copy of the matrices meanwhile. A slow machine skips it.

**Test.** `tests/merge/whole/test_tuning.py`.
