# The step and the steering of whole passes

**Decision:** a member takes up to 1,024 rows. The decay is next to nothing until withheld rows show overfitting. Passes that harm a good start go back to it, and lower their rate.
No sketched passes follow. [Accuracy](../docs/accuracy.md#simulated-with-whole-passes) has the result. [A second round](tuning-whole-passes.md) has since changed the rows, the momentum, the bits and the loss.

Every figure is one run at 600 sites on seed 1, unless it says otherwise, and 0.3 may be chance. On `pumps`, scored by balanced accuracy, a whole point may be.
Most are from an earlier form of `experiments/whole/pooled.py`: the shipped views and steering, 648 passes, 128 rows a member, and pooled, unrounded gradients.
`experiments/whole/results.txt` has all lines. No GPU could be had, so **most choices were made at an eighth of the shipped rows.**

## The problem

On real bytes `gearbox` scored 94.5 and `wakes` 94.7, where [the study](short-visits.md) had 96.4 and 97.0. Each suspect was switched by itself:

| | `gearbox` | `wakes` | `loads` | Now |
| --- | --- | --- | --- | --- |
| 512 rows for 128 | +2.2 | +1.2 | About +1.3 | 1,024 |
| A decay of 6 for 2 | +1.0, and +1.6 at 512 rows | | | Steered |
| A decay of 0.3 for 2 | | +0.7 | +0.1 | Steered |
| A momentum of 0.87 for 0.8 | | +0.6 | -0.1 | 0.85 |
| The plain loss, for one adjusted to each site's classes | +1.3, and +0.7 at 512 rows | | | Still adjusted |
| Shaping the change's rounding by the momentum | | +0.4, of the 0.8 that exact views give | | Shaped |
| Finer spacing for steep blocks | | 0.0 | | Not built |

The momentum shapes as well as the study's running covariance did, and every owner has it. Adjusting only in the last fifth still cost `gearbox` 1.0, and half the adjustment 0.5.
It stays since it [gains 10 points](aligning.md#the-loss) where a model can recognise sites. No workload shows that at 600 sites, so this is a guess that costs `gearbox` most of a point.

## The state

One copy passes from cell to cell, and is rounded each time. Weights are rounded as coarsely as the last step was long, which costs nothing: a third of that spacing scored the same.
The momentum is rounded as the cube root of its singular values, since even noise would drown the weak directions that Muon enlarges.
We had hoped for 2 to 3 bits. At 3, `wakes` lost 0.45 and `loads` 0.3, and at 5 `wakes` lost nothing. A state takes about 13 bits a weight, which is a seventh of a visit's bytes.

## The decay

| Fixed at | 0.3 to 0.5 | 1.5 to 2 | 6 | Steered |
| --- | --- | --- | --- | --- |
| `gearbox`, 512 rows | | 96.9 | 98.5 | 98.6, by an earlier rule |
| `wakes` | 95.8 | 95.2 | | Stays at 0.3 |
| `provinces` | 79.8 | 75.2 | About 65 | 80.4, at 256 rows |
| `pumps` | 91.3 | 92.7 | 76 to 81, with other changes | Fixed at 2 |

So a wrong guess upwards costs ten times what one downwards does. The decay is 0.3, plus 50 times the share by which the withheld loss exceeds the trained one beyond chance, and at most 6. Three things went wrong first:

- **Withheld rows from another place look like overfitting.** With each site's last rows withheld, `provinces` scored 65.2. Dividing by the early ratio, and halving the decay whenever the trained loss stalled, gave 72.7.
  Subtracting the early difference gave 74.3. But switching the decay on is itself a stall, so that guard cost `gearbox` 1.0. Both are in `experiments/whole/guarded_decay.py`.
  Now two losses that are 5% apart after a twelfth of the passes steer nothing: 79.6. A fleet with so few rows that it overfits by then gets no decay either.
- **A short run cannot make up for a long one's decay.** In 67 passes, 6 removed 15% of each matrix in a step. Runs under 650 passes now get their share.
- **Rows that are drawn by their class's rarity** have another loss than withheld ones. There the decay is fixed.

A model without normalisation dies of a decay that is large against its rate: `turbine` scored 23 at a rate of 0.005 and a decay of 6. So a lowered rate lowers the decay by its square.
Sparing the first and last matrix cost `gearbox` 1.0, and letting the gradient steer each matrix's size 1.2.

## A good start

Within 50 passes the full rate has moved each weight by more than its size. So members report losses, and the passes go back to the average, at 0.15 of the rate, if the trained loss rises by half early on,
or the withheld loss is half again the average's. That can repeat. A report is a lap old, which is why they go back and do not merely slow down.

| `gearbox` that already scores 98.5, with 100 rows a site | Score |
| --- | --- |
| A lower rate, without going back | 95.4 |
| **Going back,** which it did twice | 98.4 |
| With a fresh last layer and no local training. No loss rises, so nothing is noticed | 86.6 |

In the whole simulator, such a backbone had a fresh last layer and one sensor's sign flipped, at 300 sites of 250 rows, with 128 local steps. Whole passes went back once, and took an average of 77.2 to 96.9.
Sketched ones began at 94.6, since their plan has more gossip, and lost, so that their average shipped. Frozen weights were not tried, and get sketched passes. [A parent has its own rates](passes-from-a-parent.md).

**The rule first kept `pumps` at chance.** Its average calls every row healthy, and so has the lower loss on withheld rows, while the passes train for an even mix. Our trials had all begun from the initial weights.
We saw it a tenth into the run on seed 701, and began that again with db18729. Where rows are drawn by class, withheld ones now judge nothing.

## The step

| Change | `wakes` | `loads` | Others |
| --- | --- | --- | --- |
| **Each row of a step as long as any other** | +0.3 | +0.1 | With the next: `provinces` +2.2, `pumps` +1.6, `narrow_gearbox` +0.1 |
| **Each pass's total as long as any other** | +0.1 | +0.1 | |
| Changes of 1.15 bits for 1.55, on the same bytes and rows | +0.1 | -0.2 | **1.35 ships** |
| Changes of 0.75 bits | -1.4 | -5.2 | |
| A rate of 0.035, and of 0.15, for 0.07 | -1.1, +0.1 | +0.1, -0.6 | At 0.03, `gearbox` -0.6 and `pumps` +1.6. **0.06 ships** |
| Cells of 17, on the same bytes | +1.2 | -0.3 | They need nearly twice the time |
| A rate that falls by the power 1.5 | -0.2 | +0.1 | `gearbox` +0.2 |
| Exact orthogonalisation; the fourth root in its place | 0.0; -1.8 | +0.1; -0.3 | |
| The root for the first matrix; three times its rate | +0.3; 0.0 | 0.0; -0.3 | |
| Each total flattened before the momentum | -1.1 | +0.1 | |
| Fading the initial weights early | -0.5 | -0.2 | |
| Whitening the inputs' side, and shaping by that covariance | About -0.4 | -0.1 | `provinces` +2.1 |
| Whitening both sides | -6.9 | -0.1 | `provinces` +2.0 if shaped so, and +6.4 with exact views |

No whitening was safe everywhere, and it would add half to a state. `loads` answers to nothing but rows.

## Against sketched passes

In the simulator, on the same bytes, with no gossip. Whole passes come first. Those at 96 and 200 sites predate the changes to the step and the decay.

| Sites | Whole passes | `wakes` | `gearbox` | `turbine` | `vibration` |
| --- | --- | --- | --- | --- | --- |
| 96 | 112 | 64.6, **76.9** | 73.4, **74.2** | 85.9, **90.3** with gossip | |
| 200 | 193 to 224 | **83.0**, 82.5 | **85.8**, 83.5 | 90.6, **91.4** | 80.9, **88.7** |
| 300 | 345 | **88.9**, 84.2 | | **92.1**, 91.7 | |

- **Gossip pays for itself.** Its core makes the commit so cheap that the passes get 3.8 M, against 3.3 M with no gossip. With a share of 0.1 and 256 steps, `wakes` at 200 sites scored 87.5 for 83.0.
  We did not separate the bytes from the better start, or try other shares.
- **A closing of 14 sketched passes lost** 0.2 on `wakes` and 0.5 on `gearbox`, besides taking a tenth of the bytes.
- Rounding the correction to 8 bits costs under 0.1.
- `vibration` has BatchNorm, and `provinces` is small and ill-conditioned. Sketched passes suit both better. `digits` and `echoes` were not run.

## Not tried

Trellis coding, which would save about 0.1 bit of 2.4. Coding a state against the next cell's view, which would save as much. Bits that vary over the run, averaging the last states, more than 1,024 rows, and any model over 1.1M.
