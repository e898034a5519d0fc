# A stream with one corrupt file made its trainer fail again and again

**Found by** an independent test of task files, on four real nodes.

**How it showed.** The fourth of a site's ten files was corrupt, so 600 of 2,000 rows could be read. Its trainer failed 11 times in 31 s, and contributed 54 steps at a weight of 2,000, where the others had 1,500 steps.

**Cause.** A stream's first 512 rows were taken for a sample of it. So each new trainer counted 2,000, found [most of them gone](bug-dwindling-rows-keep-their-weight.md), and failed.

**Fix.** A trainer that fails for that reason leaves the file `state/recount`, and later ones count every row. A classifier's trainer reads all labels at its start, and now counts its rows again if that meets a bad one.

**Test.** `test_a_stream_that_always_fails_past_its_first_rows_is_counted`.

**Cost.** Such a site reads its data once more at each start.

**Still open.** A stream of quantities has no labels to count. It still fails once, and keeps its stated weight if over half of it can be read: one that failed after 12,000 of 20,000 rows weighed 20,000.
The strict xfail is `test_a_stream_of_quantities_weighs_only_its_readable_rows`.

**Tried and undone.** In e416d08 a site's first trainer read such a stream through, within a time limit, and that site weighed 12,000.
An independent test of task data then gave it a stream that can be read only once, as an open cursor can. The count used it up: no step was taken, and every site was excluded, where 105ad6b scored R² 99.9.
Calling `site_data` anew would not give a queue its rows back. No model is worse than a wrong weight, so the count was taken out. `test_a_stream_reaches_training_unspent_and_in_its_order` guards that.
