# Bug 126: passes seemed cut with no reason

**Found by** the audit's `finish-on-one-side`, with seed 9109.

**How it showed.** 331 of 417 passes were made, the manifest called the last one the best, and `cut_short` was empty.

**Cause.** The order and the split had no part in it, and under half of the budget was spent. The closing had stopped by itself, since three quarters of it had brought nothing better, and had gone back to its best weights.
But `best_pass` was always the count of passes made. So the manifest claimed passes that were not in the model.

**Fix.** A turn's report and its candidate say how many of the last passes were undone, and `best_pass` leaves those out. Seals of earlier releases have none, so their files stay the same.

**Mended later.** `shaped_by`, the finishers and the count in `status` also leave out the undone passes: `test_a_site_that_was_only_in_the_passes_that_a_closing_has_undone_has_not_shaped_it`.

**Tests.** `test_the_manifest_names_the_pass_that_a_closing_has_gone_back_to` and `test_passes_that_only_do_harm_are_dropped_and_stop_early`.
