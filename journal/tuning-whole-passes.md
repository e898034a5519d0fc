# What whole passes still lose, and a second round of tuning

**Decision:** members send more and coarser directions, on up to 2,048 rows. The step has more momentum, and a rate that goes by a layer's shape and by how even the sites are.
The loss is adjusted for sites' classes only once the model recognises sites. Gossip keeps 4% of the bytes. [Accuracy](../docs/accuracy.md#simulated-with-whole-passes) has the result.

Every figure is one run at 600 sites on seed 1, on equal bytes. No GPU could be had, so nearly all are from a batched copy of the arithmetic, with entropies for bits, cells of 30 and a fixed decay.
That script is not kept, and `experiments/whole/tuning.txt` has its lines. *Small* is a model of 200,000 weights on a task cut to a quarter, with 128 or 256 rows a member.
*Full* is the real workload, but with as few rows. Two draws differed by 0.02 on small `loads`, and 0.25 on small `wakes`. On `pumps`, 0.5 may be chance.
Small `wakes` scores 87 and small `loads` 94, so a point there is worth a quarter and two thirds of a real one.

## Where the points went

By the shipped code at 6bc444d, with 1,024 rows and 792 passes:

| | `wakes` | `loads` | `gearbox` |
| --- | --- | --- | --- |
| Nothing rounded | 97.9 | 96.5 | |
| Views rounded | 97.7 | 96.3 | 98.1, in 648 passes |
| Gradients as factors too | 96.5, on seed 701 | 96.0, on seed 701 | 96.9 |

So `wakes` and `gearbox` lose most to the factors. `loads` is bound by how many sites it has visited: cells of 15 make 70% more passes, and lose 0.6.

Of 5 models, the passes were allowed 3.75, and gossip 0.40. The seal keeps 0.36, the margin and the last reserve 0.18, and the commit 0.13. Upkeep, the observer and latecomers have the other 0.18.
The mean site spent 3.48 on passes. The dead explain half of what is left, and the rest is too little to own a part with. Now the passes are allowed 4.0.

## What ships

| Change | `loads` | `wakes` | `gearbox`, small | `pumps` |
| --- | --- | --- | --- | --- |
| Factors of 2.8 bits for 4, so more of them | +0.1 small | +0.6 small | About +0.1 | |
| 0.8 to 0.9 bits up for 0.6. **0.75 ships** | -0.1 small | +0.2 full | +0.3 | |
| 0.7 of a member's error is kept, and not all. **0.85 ships** | -0.2 small | +0.2 full | -0.3, and -0.1 at 0.85 | |
| A dead zone of 0.2 and weaker shaping, at the same bits | +0.2 small | 0.0 small | | |
| Changes of 1.1 bits for 1.3 | 0.0 full | +0.2 full | | |
| A momentum of 0.92 or 0.93 with 0.1 fresh, for 0.85 with 0.05 | +0.5 small | +0.1 full | -0.2 | |
| Widening layers at 2/3 of the rate, narrowing ones at 3/2, and the ends at half of what they had | +0.3 full | 0.0 full, and over -1 small | 0.0 | |
| Twice the rows | About +0.2 small | +0.6 small | | |
| Large sites count by the root of their rows at first | +0.1 full | | | +0.6 and +0.8 full |
| A rate of 0.04 for 0.06 | 0.0 full | -0.6 full | -0.2 | +0.7 and +0.9 full |
| A decay of up to 10 for 6. **8 ships,** since full `narrow_gearbox` lost 0.9 | | | +0.6 | |
| The plain loss | | | +0.65 | |

All of them together, in the learning simulator on seed 701, which was run once after the defaults were fixed:

| | `gearbox` | `narrow_gearbox` | `pumps`, balanced | `loads` | `wakes` |
| --- | --- | --- | --- | --- | --- |
| Before | 97.0 | 97.6 | 96.7 | 96.0 | 96.5 |
| 2e0aa99 | 98.6 | 98.4 | 97.9 | 97.0 | 97.1 |

`wakes` wants more passes and a higher rate, and `loads` wants neither. A rate of 0.1 gained full `wakes` 0.3 and cost `loads` 0.4. Cells of 20 gained small `wakes` 0.4.

**Uneven sites.** The best rates fell as the sites grew uneven, as they do with a smaller batch. So the rate goes by the root of the share of members that count in effect, down to 0.6.
That rule rests on these four workloads. Shares return to the rows by the end, so the passes still aim at the pooled loss. Keeping the root to the end scored 0.6 less on `pumps`.

**The loss.** A member regresses the model's outputs, without each row's winner, on its own shift. That slope needs no labels, so a user's loop gives it too. The fleet adjusts for good once it passes 0.1.
On small `gearbox`, with a mark for each site added to its rows:

| The mark's size | Slope | Plain | Adjusted from the start |
| --- | --- | --- | --- |
| None | 0.00 to 0.02 | 97.9 | 97.3 |
| 0.5 | 0.04 to 0.05 | 95.5 | 94.7 |
| 1.5 | 0.10 in the first sixth, then 0.23 to 0.39 | 65.5 | 73.8 |

The slope errs towards adjusting where a model is often wrong and one class fills each site: 0.27 with no marks, at an accuracy of 69.
What the late switch costs against adjusting from the start was not measured. With under four classes there is no slope, and the labels alone decide.

## What failed

On the small tasks, unless it says otherwise.

| Idea | Result |
| --- | --- |
| A view aimed two steps ahead; 0.7 ahead; one behind | `wakes` -3.9; -1.8; -7.2. `loads` -0.3; +0.3; -2.8, and nothing with more momentum |
| A cautious step, which shrinks where the newest total disagrees | `loads` +0.4, but 0.0 at full size, where `wakes` lost 0.9 |
| Whitening by the covariance of the members' gradients, which needs no state | -0.1 to +0.4 |
| Factors between shared whitenings, given for free; between a member's own scales | `wakes` -0.8 to +0.6; -2.5 |
| A few directions and the rest, between free whitenings and with no feedback | `wakes` +1.8, where cheap changes gave +1.5 |
| Feedback that chooses the directions, with fresh values sent along them | No better than fading it |
| A rank that follows each gradient's spectrum | As a fixed one of the same bits |
| Each member's directions made equal; whitened by its own inputs | `loads` -1.4; -3.0 |
| Members all of one length; weighted by their Gram matrix | 0.0, and full `pumps` -0.7; 0.0 |
| Bits that rise over the run, up or down. Rows that rise | -0.5 to 0.0 |
| The last lap's change as a slow momentum | `loads` +0.2, and -0.6 with more momentum |
| A flat rate that falls late; a convex fall; a longer warm-up | -0.4 to +0.3, and none gained on both |
| Smaller initial weights, other rates for vectors, equal columns, a more exact Muon | Within 0.15 |

Half the class adjustment gained full `pumps` 0.8 in one run. Balanced passes do not adjust, and that is worth a second look.
By arithmetic, cheaper states would buy 3% to 5% more passes, and trellis coding 7%, which is 0.1 point each. Neither was built. Not tried: a start from long local training, and control variates.

## The average

After 64 local steps, each matrix of the average has the spread of the initial one, within 5%. A smaller share for gossip makes the fallback worse still, and we did not measure by how much at 2,048 steps.
No split mends that: 40% of the bytes gave `gearbox` 39, while the passes score 71 after a tenth of theirs. A better fallback is therefore a cell's last view.
