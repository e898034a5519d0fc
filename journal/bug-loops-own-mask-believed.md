# A loop's own mask was believed

**Found by** an independent test of [bug 108](bug-108-rows-that-count.md). A loop with three labelled rows of 200 contributed, since it marked the others with -1.

**Cause.** Only a task's loss was tried on its rows.

**Tried and undone** (9c192d3c). The `loss` that a loop gives to `join` was tried too, until enough rows had counted. That refused this loop, and let in one that also learns from rows labelled -100.
But an independent test broke it twice. With time first and a loss on the last step, one row counted in each batch, so all sites were excluded. And the trial's `eval()` left `loralib` merged: an average of R² 32 for 89.
The extra calls also swallowed errors of the loss. Those are worse than the bug, which is still open (`test_a_loops_rows_count_if_its_loss_uses_them`). A trial on a spare model would avoid only the second.

**What has no fix.** Without a `loss` only the real gradients can be seen, and a row that a hinge has right has none, just as a masked one.
And three rows under fresh noise are the same bytes as many rows around three points, so an overstated `rows=` is believed there.
