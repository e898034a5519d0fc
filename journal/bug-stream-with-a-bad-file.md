# A stream with one corrupt file made its trainer fail again and again

**Found by** an independent test of task files, on four real nodes.

**How it showed.** The fourth of a site's ten files was corrupt, so 600 of 2,000 rows could be read. Its trainer failed 11 times in 31 s, and contributed 54 steps at a weight of 2,000, where the others had 1,500 steps.

**Cause.** A stream's first 512 rows were taken for a sample of it. So each new trainer counted 2,000, found [most of them gone](bug-dwindling-rows-keep-their-weight.md), and failed.

**Fix.** A trainer that fails for that reason leaves the file `state/recount`, and later ones count every row. A classifier's trainer reads all labels at its start, and now counts its rows again if that meets a bad one.

**Test.** `test_a_stream_that_always_fails_past_its_first_rows_is_counted`.

**Cost.** Such a site reads its data once more at each start.

**Streams of quantities** have no labels to count, so one that failed after 12,000 of 20,000 rows weighed 20,000. A site's first trainer now reads such a stream through.
If two passes lose as many rows, the rest is its weight, and it leaves `state/recount`. A failure that passes, or moves as in shuffled files, changes nothing.
The test is `test_a_stream_of_quantities_weighs_only_its_readable_rows`. It costs a sound site one pass at its first start, and none at a restart.

**Still open.** A pass gets 0.2% of the training time, or 8 s if that is more, and ends after a tenth of that if its pace will not do. Without a limit, a live stream or one that states 10^9 rows would never start to train.
A slower stream, or one that goes bad later, keeps its stated weight while over half of it can be read (the test's case `too slow`).
