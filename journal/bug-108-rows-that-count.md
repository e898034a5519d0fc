# Rows leaked past `least_rows`

**Found by** an independent test of keys and privacy, at d739112. An independent test of tasks then found batches with time first.

**How it showed.** The observer got the exact target of a site's only labelled row among 200, and the snapshot of a loop that was refused for having three rows. A site with three labelled rows of 100 trained and contributed.
With time first, 7 judging rows passed for 192.

**Cause.** Every check counted a batch's first axis. The snapshot had its own copy of the checks on a checkpoint, without the refusal.

**Fix (3c063630, 32038ae0).** `tasks/counting.py` says which rows count, for training, `doctor`, scores and the seal. Under a task's own loss, those are the rows whose outputs get a gradient.
The loss is handed made-up outputs, twice. Real ones would not do: a hinge gives no gradient to a row that is right. If the two tries differ, as where hard rows are mined, all rows count.
A site with enough keeps its whole weight, so the count only ever refuses. The seal counts by the rows' numbers. A refused site sends no snapshot, and a loop no loss until it has shown enough rows.

Each quantity has sums of its own, so one that a single row has would show that row. Such columns are left out if together they hold at most 5% of the targets. Otherwise the set counts as few as its sparsest column.
Always leaving them out was not chosen: small sites withhold just `least_rows`, so the seal would stop judging any target with gaps.

**A bug of that fix,** found by an independent test of it: a site with two heads that lacked only the last label was refused, since the batch's last tensor stood for all targets.
A row now counts if any head gets a gradient, or if the loss cannot be followed. Labels alone decide only where a batch has no other tensor that could be a target.
Another: the made-up outputs lay between 0.25 and 0.75, so a loss that clamps at 1 seemed to use no row. Outputs of any size, and the real ones, are tried too, and a loss that uses none is taken to use all.
A batch that is a dataclass counted as one row, so no site scored the model. Its fields are now read like a dict's, so the loop's loss judges. As with a dict, a loss alone cannot show that a model is of no use.

A third, found by an independent test of loops: the rows of all calls of the model were added up, so a loss with four noised views counted each labelled row four times.
Now a call counts for the views that it stacks, and calls add up only by rows that are, value for value, the batch's own. The largest call alone was not chosen, since a loss that goes row by row would count one row a batch.
An independent test of that fix found that a loss which shifts its rows and then deals them out by turbine counted one turbine's, so that no site judged. Calls that together have exactly the batch's length now add up too.
That counts too many in a batch where the views of its labelled rows happen to fill it. A loss that drops, changes and deals out rows still counts too few.

**What remains.** A loop's loss is not tried. One that masks by a code of its own is believed, and one that also learns from rows labelled -100 needs `least_rows` labelled ones (`test_a_loops_rows_count_if_its_loss_uses_them`).
 A pass takes `least_rows` rows whether or not they have targets, which adds to [what gradients show](gradients-show-rows.md). No fix for that was tried here.

**Tests.** `tests/trainer/test_rows_that_count.py`.

**Cost.** Under a task's own loss, one more forward pass over the judging rows. Sites with few labels send a vote where they sent sums.
