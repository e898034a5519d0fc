# Two kinds of own loop shipped a bad model in silence

**Found by** an independent test of own loops, at 3b4e7ea. Both are now refused at the start, with the line that settles it.

| The loop | How it showed | Cause | How it is told |
| --- | --- | --- | --- |
| Its optimizer keeps master weights | 67 in place of 95 | Each step overwrote what gossip had written | After the first update it steps at a rate of 0 from two far-off sets of weights. Most come out the same |
| It holds a first or last layer to a bound, on raw readings | Weights that were to sum to 1 summed to 2.65, for an R² of -7,229 | The loop bounds standardised weights, and folding the scales changes them | In its first 31 batches it changes a measure of that tensor to the same value four times running |

Signs and zeros are let through where folding only multiplies by positive factors. Training such a model unscaled was not chosen: it would ruin those that need their scales.

**A try that failed.** Two equal measures in a row took weight noise for a bound.

**Tests.** `tests/trainer/test_refused_loops.py`.

**Cost.** A loop that clipped a standardised layer, and did not mind that the final model broke the bound, must now say which it means. A bound that is first reached later is not seen,
nor one inside an optimizer's step, nor an optimizer that wraps another or pulls only part of the way to its own copy. Every loop's weights are compared in its first 64 batches.
