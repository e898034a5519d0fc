# A loop's own mask was believed

**Found by** an independent test of [bug 108](bug-108-rows-that-count.md). A loop with three labelled rows of 200 contributed, since it marked the others with -1.

**Cause.** Only a task's loss was tried on its rows.

**Fix.** So is the `loss` that a loop gives to `join`, until enough rows have counted. One that seems to use no row of an epoch has not been understood, and the labels decide as before.

**Test.** `test_a_loop_that_gives_its_loss_counts_the_rows_that_it_uses`.

**Cost.** One to four more calls of that loss for each of the first batches.

**What has no fix.** Without a `loss` only the real gradients can be seen, and a row that a hinge has right has none, just as a masked one.
And three rows under fresh noise are the same bytes as many rows around three points, so an overstated `rows=` is believed there.
