# What bounds the gap of turns

**Decision:** the step and the schedule stay as they are, and the gap at 5 models is not closed. Two changes that gained on small copies of `gearbox`
gained nothing at full size, and lost on other workloads. A third, `rates`, makes 10 models better than 5 and changes
nothing at 5. [Another form of it](rates-in-long-runs.md) has since shipped, and its patch is in efd644e6. One bug was found on the way, and is fixed.

Every figure is one run at 600 sites with pooled gradients in bfloat16. Runs start from the initial weights, since a gossiped average costs
about three core-hours, so compare only within a table. No GPU could be had, and `experiments/step/unrun_sweeps.txt` is what was meant for one.

## Small copies

`experiments/step/stacked.py` mirrors the step for 2,412 passes, on `gearbox` with a sixteenth and a quarter of its weights. Two equal runs
differ by 0.1. All lines are in `stacked_results.txt`.

| A sixteenth, from 93.5 | Change |
| --- | --- |
| Passes twice as large | +1.5 |
| **The plain loss**, and half of the adjustment for a site's classes | +1.3, +1.0 |
| Every turn draws its rows from all sites | +1.1 |
| Remainders outlast their turn, which no fleet can have | +1.0 |
| 1.5 bits a value, and 3 | +0.5, -0.9 |
| **A rate that falls evenly from the first pass** | +0.2 |
| Gradients taken 10 steps ahead | +0.2 |
| Weights averaged over 500 passes, with the usual fall of the rate and with next to none | +0.2, -0.3 |
| Momentum of 0.5 | -0.3 |
| Hand-overs of 12 bits | -0.2 |
| One lap, and four | -0.5, -0.7 |
| `reach` of 1.5 and 6; a decay of 1 and 5 | +0.3, -1.4; -0.1, -1.2 |
| Remainders that never fade; far weaker whitening; ranks more even | -0.1; +0.1; -0.7 |

With the even fall, these all scored 93.8 to 94.2: drawing a site's rare classes more often, a cell keeping its remainders for its next turn, fixed
frames of directions, and steps whose length follows the total's. Orthogonalised steps scored 92.2.

| A quarter, with the plain loss and the even fall | `overshoot=0.85` | Rates held at their ceiling |
| --- | --- | --- |
| As planned | 94.2 | 94.0 |
| Passes twice as large | 94.7 | |
| Four times as large | 94.2 | 95.6 |
| Whole gradients | 92.2 | 95.8 |
| Whole gradients with momentum, on rows from all sites | | 96.0 |
| Rows from all sites | 94.5 | |
| Four times the rows | 94.5 | |
| Twice the passes | 95.3 | |

AdamW scores 97.2 on as many pooled batches, and 98.6 on four times as many. So no one thing bounds the gap. Of the 4.4 points to that
longer run, about 1.4 are the number of steps, 1.6 the sketch, 0.2 to 0.7 the cells' skew, and 1.2 whatever AdamW does better than this step with whole gradients.

**Larger passes can score worse.** Their steps overshoot nearly every time, so some tensors' rates sink, and those then only fade.
An `overshoot` of 0.95 mends that at four times the size.

## At full size

`experiments/step/oracles.py`, with seed 401 and 5% dead. `wakes` and `turbine` had half the usual rows. `provinces` has seed 1 and
starts from an average. Each change is a patch in `experiments/step/`, and each row has those above it.

| | `gearbox` | At 10 models | `wakes` | `turbine` | `provinces` |
| --- | --- | --- | --- | --- | --- |
| **As shipped** | 92.5 | 91.8 | 84.5 | 94.5 | 86.6 |
| `rates`: `overshoot` rises towards 1 from pass 400 | 92.4 | 93.1 | 84.9 | 94.3 | 86.6 |
| `even_fall` | | | 85.4 | 94.4 | 84.8 |
| `plain_turns`: only the closing adjusts the loss | 92.2 | 93.3 | no effect | 94.1 | no effect |
| `closing_pace=0.1` | 92.5 | | | | |

The even fall gets further in the turns, and leaves the closing nothing to gain: `gearbox` enters it at 92.0 against 91.0, and `wakes` at 85.4 against
78.2. So the closing already does what a longer fall or an average of weights would. The gain of 3.5 that [an `overshoot` of 0.97](step.md) once gave `provinces` did not recur.

On seed 1, with the even fall, the plain loss took `gearbox` from 92.3 to 93.4. On top of that, twice the rows gained nothing, and 1.5 bits lost 0.5. Those four runs
had the bug below, which will have switched off the decay in their first lap.

As shipped, from 92.5 on `gearbox`: hand-overs of 12 bits scored 92.3, no decay in turns 90.0, passes of twice the size for free 91.3, and rows from all sites
in every turn 87.3. So rounding is no bound, and the decay earns its lines. The last two ought to gain. Sinking rates would explain both, but they were not run with `rates`.

No rule was deleted. The fading of remainders gained nothing here, but these runs pool a cell, and a single site's remainder was not measured without it.

## A wrong lead, and the bug behind it

Runs in bfloat16 widened their turns at once, and `wakes` ended at 58. In a cell's first turn, the model that was handed in had a loss of
4 to 8 while it was right 70% of the time. I first took that for overconfidence.

Autocast keeps its copies of the weights until the outermost context ends, and the aligner holds one open while it scores the average and then the
present pass. So the second score mixed the average's matrices with the new vectors. Any model or loss that uses autocast itself was hit. Loading
weights now clears those copies. Earlier figures in bfloat16 were not measured again, and it is not known whether they were hit.

Those widened runs of about 1,600 passes are where `rates` gained most: `provinces` went from 65.8 to 78.7 with it, and `wakes` from 58.2 to
74.9 with the even fall too. They had the bug, so this is only a lead. It should be tried on `places`, which widens rightly, and at 20 models.
