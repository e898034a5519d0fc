# With RMSE as the loss, the gradient shrank in mid-run and Adam stalled

**Found by** an independent test of clients.

**How it showed.** `mse_loss(out, y).sqrt()` on a target with a spread of 56 gave an R² of 73.7 for 98.0. With 122 passes it was 96.05 for 98.2. At a slightly larger spread, sound sites were named for gradients 5,100 times too large.

**Cause.** A squared error's gradient is divided by the target's variance, unless the loss weighs it by under 0.01. That is decided with each measured batch. A root weighs it by 1 / (2 RMSE), so the answer changed at an RMSE of 50, and Adam remembered the old size.

**Fix.** That weight, or a whole part of it down to a 64th, now marks a root at any size of the error. Its gradient is divided by the spread, and by the spread again up to 50. So nothing changes for smaller spreads, and a large one does not take the gradient to Adam's epsilon. Aligning's loss in spreads takes the limit out again. The case now gives 96.9 without aligning, and 98.07 with it.

**Test.** `tests/tasks/test_roots.py`, of which 13 cases fail without the fix.

**Cost.** A site that has measured a batch under an earlier release goes on as it began.

**Tried, and left.** The worst R² of a small model, with 1.0 for a plain square:

| Loss | Spread | Before | Now | If masked terms are ignored |
| --- | --- | --- | --- | --- |
| A root | 300 | 0.79 | 1.0 | 1.0 |
| 0.7 times a root | 300 | 0.79 | 0.79 | 0.79 |
| The mean of each column's root, after `reduction="none"` | 300 | 0.81 | 0.81 | 0.81 |
| `(out - y).norm()` | 10,000 | 0.75 | 0.75 | 0.75 |
| A root and a one-sided penalty | 70, 300 | 0.89, 0.79 | 0.93, 0.73 | |
| A square by hand that masks rare rows | 300 | 0.79 | 0.79 | 1.0 |
| The root of a square by hand that masks many | 300 | 1.0 | 1.0 | 0.81 |

A masked square is recognised only in batches without a masked row, so it changes likewise. Ignoring terms without a gradient mends that, but breaks the last row, so it was not kept.
Keeping the first batch's answer was not built: sites near the limit, and latecomers, would keep different ones, and the passes add their gradients. Nor was following the loss's value in a subclass, which every loop would then get to print and store.
