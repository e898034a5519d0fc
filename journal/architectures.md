# A step that suits any architecture (bug 134)

**Decision:** a small matrix steps by a higher floor than before, but only as far as a trial step shows that the model can bear it.
A tensor with three axes is folded into the squarest matrix. Small matrices are rounded finely, and very large weights take shorter steps.
A task can state a role and a rate. Passes that learn nothing say so, and go back for a lower rate. [The manual](../docs/contract.md#unusual-weights) has the result.

Every figure is one run on seed 1, from the initial weights, unless it says otherwise. Differences under a point may be chance.
*Quick* figures are from a script that is not kept: the shipped rules, 300 passes of 512 rows, and no steering. They are *exact* with nothing rounded, and *coded* with four cells of four members on the shipped bytes.
*Simulated* figures are from the learning simulator, on 16 sites in cells of four.

## The problem

Five models from outside the project failed in whole passes. They had four different causes, which we found by switching the rounding off and changing the rate.

| Model | Simulated, before | After | Cause |
| --- | --- | --- | --- |
| Sines, after 128 local steps | -0.2 | 99.6 | The floor was 6 times its weights' spread. A sixth of the rate scored 99.9 |
| Stacked experts | 64.6 | 96.2 | Each expert was one row of a matrix, whose floor was then 8 times too low |
| State-space poles | 50.6 | 98.0 | Exact gradients scored 98.8. A matrix of 128 weights with a spread of 13 took long steps, along one coarsely rounded direction |
| A tied table | 76.1 | 94.8 | Its steps were too short for 172 passes. A third of the rate scored 56 |
| LayerScale | 97.9 | 98.6 | The same. A third of the rate lost 4 points, exact |

The last four had about 180 passes of 128 rows a member, which is few.
So one floor was both too high and too low. No single rate for the fleet could mend that, and no rule that looks at sizes alone: a sine's weights and a tiny initial weight have the same size.

## What each change gains by itself

| Change | Gain |
| --- | --- |
| The squarest matrix for a stack | Quick and exact: 91.3 to 97.2 for four experts, and 89.2 to 93.8 for eight |
| A floor of 0.58 for 0.3, over the root of the inputs. **0.55 ships,** which leaves PyTorch's own layers as they were | Quick and exact: the transformer 86.1 to 92.2, and the experts 0.8 and 1.3 more. The LSTM lost 1.1 |
| The trial step | Sines: -0.3 to 99.7, simulated. The average of 128 local steps rose from 0 to 13 and 47 |
| Fine rounding for any small matrix | Quick and coded: poles 89.7 to 98.3, with the higher floor. The transformer gained nothing |
| A sixth of the step for a spread far over 1 | Simulated poles: 83.4 to 98.0. Held as vectors, they score 97.6 |

## The trial step

A member adds noise of a step's length to all matrices that the floor lifts, once with each sign. How far the mean of those two outputs lies from the unmoved one is the *bend*.
It is 0 for a last layer, however small, and next to 0 for a small branch beside a skip. Against the outputs' spread, and for one tensor at a time, it was under 1% for nearly all tensors of the zoo, up to 5% for a router that picks two experts, and over 55% for sines.

| The most bend allowed, for each tensor | Two networks of sines, quick and coded |
| --- | --- |
| 10% | -0.1, -0.2 |
| 5% | 89.0, -0.2 |
| 2% | 99.5, 99.3 |

- **1% ships,** for all tensors at once. One number then travels in place of one for each tensor, and a model that needs no lower floor pays three forward passes of 64 rows, once. A model with no lifted matrix pays nothing.
- We first meant to measure at every visit, and to follow that up and down. But a network of sines that has once been shaken does not recover, and reports are a lap old. So the first cell measures at the average, and the share only rises afterwards.
- The share never takes a step below the tensor's own size. So a model that bends for another reason, such as a router, loses its floor at worst. We did not try a codebook.
- Rounded activations first cost a model with layers of zeros three quarters of its floor at 8 bits, and nearly all at 4. Their noise does not shrink with the step as a true bend does, so it is now told apart by that. The bend is also that of the median row, which a router's few jumps do not move.
- Transformers whose weights start with a spread of 0.02 measure a share of 0.5 at first, which is about the old floor. It rises as they learn.
- How far the outputs *move* is no guide: it is enormous for a last layer that starts at zero, which needs its floor most.
- Lowering steps below the tensor's own size by the bend mended the poles too (98.2, quick and coded). It would slow every model with a hard choice in it, so the plain ceiling ships.

## The fleet's own rate

The withheld loss already took the passes back to the average if they did harm. That never fired for sines, whose average was as useless as the views.
Each member's `Fit` has the slope of its targets on the outputs, with a standard error. Passes whose mean member is under half an error above 0 have learned nothing. That is reported from 8% of the passes, and ends the attempt at 20%.
A model can also gain only by telling sites apart, which no site's own fit shows. So a loss a quarter below the average's forbids that retreat.
A model that would have left a plateau later than that now gets a lower rate, which is wrong for it. The slowest starter of the zoo, the LSTM, is well above chance at 10%.

**The fleet did not raise its rate,** [until later](finding-the-rate.md). In 300 exact passes, 2.5 times the rate gained the transformer, the LSTM and the experts 2 to 3 points. The higher floor gave two of them more than that.
We found no signal for raising it that we trust. Comparing two models a lap apart always favours the shorter step, as [sketched passes found](rates-in-long-runs.md). We reasoned so, and did not build it.

## What gained too little

| Idea | Result |
| --- | --- |
| A floor of 1.0 | Exact: the experts 1.2 and 0.0 more. It would change every model's rate |
| 0.7 of the rate for a small first or last layer, for 0.25 | The transformer +3.0 exact, and +1.2 in 600 coded passes. The LSTM +0.3. But [`loads` gained from 0.25](tuning-whole-passes.md) |
| Three times the rate for vectors | -0.4 and +0.7 |

## The LSTM still misses by 8 points

On seed 7, where AdamW reached 96.9 after 89,000 steps. Quick runs here have 750 passes of 1,024 rows.

| | Score |
| --- | --- |
| Simulated, as shipped; with eight times the rows | 88.6; 89.7 |
| With the least decay | 90.6 |
| At 2.5 times the rate; with eight times the rows too | 92.8; 92.8 |
| Quick and coded; with its thin matrices rounded finely | 92.7; 93.4 |
| Quick and exact; with a decay of 4 | 94.1; 93.2 |
| The same at 2.5 times the rate; with a decay of 4 | 94.0; **96.0** |

So rounding costs it 1.4, and more rows do not help. It overfits, which brings the steered decay, and without normalisation it needs a higher rate to bear that.
A fleet that could raise its rate with its decay would close most of the gap.

## Left to do

- The decay erases what absent sites have taught. Two sites of eight with classes of their own were away from 50% to 95% of the passes. Without decay meanwhile, three seeds scored 97.0, 97.0 and 97.2, for 95.3, 96.7 and 95.7. The steering is not told of such absences, so this is not built.
- A second retreat leaves 2% of the rate. Three real runs of a small MLP with a good average took it, and ended over 2 points below one that did not.
- The width of 32 leaves the zoo's transformer four directions a gradient. In 300 passes it scores 92 exact and 81 coded. That is the cost of [rounding](size.md), and not of the step.
- Sketched passes keep their own floor.

[The fleet's rate](finding-the-rate.md) has since mended the first two. The plan's layout now records stated roles, so the planner and sketched passes obey them too.

## The zoo before 0.15.0

`python -m benchmarks.zoo` runs twelve small models through simulated whole passes at 16 sites. Each figure is one run on seed 7, at about commit 997ac398 and with `whole.fits=false`.

| Model | Points below centralized |
| --- | --- |
| Residual networks: plain, with zero or tiny initial weights, with LayerScale, or with a new head | 0.1 to 0.3 |
| Stacked experts, a shared table, or sines | 0.0 to 0.1 |
| Depthwise convolutions, or a state-space layer | 0.4 and 0.5 |
| A transformer of width 32 | 1.1 or more |
| An LSTM | **3.4 or more** |

The last two baselines were stopped before their end. The state-space layer showed a fault on this seed, which was then mended.
