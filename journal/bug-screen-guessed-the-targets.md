# The screen lost a rare class, by its shocks or by its weights

**Found by** an independent test of the clients, at 3b4e7ea.

**How it showed.** With status 0, a rare class had a recall of 0. In one task two faults showed as shocks of 100 and of 400, and both were pulled in
to one value. In another, rows were `(x, y, weight)`, and every row with the weight 58 was left out.

**Cause.** The screen took a batch's last tensor for the targets, and let it vouch for wild readings only if it held floats.

**Fix.** Classes vouch too: by each class, and by how rare the rows' classes are, which covers many kinds of fault at once. Where the user's own
code takes a batch that is no pair, every tensor can vouch for every other. With three or more, all but the widest lose only error codes and values beyond 512 widths.

**Tests.** `test_wild_readings_are_real_once_unusual_classes_go_with_them`, `test_the_weights_of_rows_pass_and_codes_in_their_place_do_not`.

**Cost.** A count of each batch's labels, which checkpoints keep; older ones start it anew. In a batch of three tensors under an own loss, a spike of
under 512 widths in a narrow tensor now trains, as it would without skerry. Weights of over 512 times the usual ones [came later](bug-huge-row-weights.md).

**What the same test found next.** With rows of `{"y": .., "x": ..}`, every row with a masked code was dropped. The widest tensor of a batch that is no pair
now counts as features, wherever it stands (`test_no_row_is_dropped_for_a_code_in_its_features_wherever_they_stand`). If it holds the targets, a bad one is pulled in and not left out.
And a feature that was 999 in 80% of the rows trained as 55, for an R² of -39,589 that was reported as 99.7. A code that a feature has had in most rows now passes,
for 97.2 (`test_a_code_that_a_feature_has_in_most_rows_is_its_usual_value`).

Rarer codes [came later](bug-frequent-codes-were-pulled-in.md).

**The first batch cannot be right.** A last tensor with one wild value may hold weights, whose row must stay, or targets, whose row must go. The two batches can be the same, value for value,
and the user's code has not run yet (`test_the_weights_of_rows_pass_and_codes_in_their_place_do_not`, against `test_rows_with_wild_targets_are_left_out_whatever_else_a_batch_holds`). So one batch loses such rows.
