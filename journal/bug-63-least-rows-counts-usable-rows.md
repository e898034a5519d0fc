# `least_rows` counted skipped rows, and ignored scores

**Found by** independent tests of the clients and of the byte cap, at edf8ae2.

**How it showed.** A site with 399 NaN rows of 400 contributed at the weight of 400, and its one row could be read from
the contribution. An excluded site sent the score of its one held-out row, and so that row's label.

**Cause.** A site's rows were its Dataset's length, and only training asked whether they were enough.

**Fix.** `usable_rows` reads 512 rows, and all of them if one is bad. That count is the weight, and what `least_rows`
judges. No score of fewer usable rows of a site's own is sent, at the end or in its status, nor any by a site that was
too small to train. The classes of fewer than 16 held-out rows do not steer aligning.

**Tests.** `test_only_usable_rows_count`, `tests/trainer/test_small_scores.py`.

**Cost.** A site with bad rows reads its data once more at each start. One that holds out fewer than 16 rows reports no
score. Bad rows that the 512 miss still count.

**An own loop's `rows` was still trusted,** so a loop with 3 rows that stated 300 gossiped and contributed. Now the rows of the batches that
trained are counted, epoch by epoch. Until one epoch has had `least_rows`, the site takes no turn and no pass, and its checkpoints are refused with that reason
(`test_a_loop_must_show_the_rows_that_it_states_before_it_contributes`). Counting different rows would have refused data with few values, and passed
three rows with noise added. A loader whose epochs are shorter than `least_rows` needs a lower limit. Not seen through: a function in place of a loader,
a sampler that repeats rows, batches without arrays, rows that the loop drops itself, and the passes of a loop that has never trained.
This count excluded sound sites, and [was narrowed](bug-loop-rows-were-guessed.md).
