# The screen took the widest tensor for the features, and all others for weights

**Found by** an independent test of 5663b7f and a5cf6b8. Both cases were right at 3b4e7ea.

**How it showed.** With status 0. Batches of `(a, b, y)` under an own loss trained on targets of 6553.5, for an R² of -23,106. With `{"x": .., "y": ..}` and
24 targets to 8 features, rows with targets of -9999 were pulled in and not left out, for 72.

**Cause.** In a batch that was no pair, the screen told features, targets and weights apart by their widths.

**Fix.** Width counts for nothing. A tensor with wild readings is followed up to its first meeting with the model anyway, and now notes what that was: a layer
that reads it, a loss that compares it, or a product. The last tensor holds the targets unless it is read and never compared, or is one of three and only ever a factor.
Only such a factor gets the wide limit of weights. The two cases give 99.2 and 100.0.

**Tests.** `test_rows_with_wild_targets_are_left_out_whatever_else_a_batch_holds`, `test_a_spike_in_a_second_input_or_in_targets_beside_weights_is_pulled_in`.

**Cost.** The first batch with a wild reading in a tensor goes by order alone, so it may lose a row. Checkpoints have one more optional key.

An independent test of that fix found that the targets of a hand-written Poisson loss passed for weights, since they are only multiplied: R² -121,597 against 95.8.
A factor now counts as weights only if what it multiplies has been compared since the last layer (`test_a_spike_in_targets_that_the_loss_only_multiplies_is_screened`).
Weights on a loss that compares nothing, such as a bare softplus, are screened as at 3b4e7ea.

Wild targets that did not stand last were still pulled in. That is [fixed too](bug-targets-that-come-first.md).
