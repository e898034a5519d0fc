# A loop's rows were guessed from its batches

**Found by** an independent test of the changes to the trainer, at 6db2100. 3b4e7ea did not have it.

**How it showed.** A loop with one batch of 12 time steps by 200 rows counted as 12 rows, so every site was excluded and there was no model.
A site of 60 rows was excluded if its loader dropped the last batch.

**Cause.** The first axis of a batch was taken for its rows, and the rows that one epoch trained on for all that the site has.

**Fix.** Rows are counted only where a DataLoader stacks flat items of a dataset that has a length. After one epoch that length counts,
less one for each batch that failed. Any other loop is taken at its word.

**Tests.** `test_a_loop_is_not_refused_for_the_first_axis_of_its_batches`, and the cases `drop` and `just enough` of
`test_a_loop_must_show_the_rows_that_it_states_before_it_contributes`.

**Cost.** A loop that overstates `rows` is believed, as at 3b4e7ea, if it has a list, a stream, its own `collate_fn`, items of several axes,
or a sampler that draws few of the rows. A shape cannot settle it: token ids of `[3, 200]` are 3 rows or 200. The case `three rows in a list`
is expected to fail. Withheld rows are not tried, so they count even if they are bad.

**Random draws.** An independent test of that fix had a Dataset of 20 items, each of which drew one of a turbine's 100 rows. Every site was excluded. Now only
the length of an array or a table counts (`test_a_loop_must_show_the_rows_that_it_states_before_it_contributes[draws]`), and more loops are believed.
