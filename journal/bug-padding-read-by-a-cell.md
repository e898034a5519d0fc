# Padding that a cell read step by step set the scales

**Found by** an independent test of the fix of [bug 163](bug-163-rows-of-zeros.md), which caused it.

**How it showed.** A model that loops over padded windows with `nn.GRUCell` scored an R² of 62 for 100, and `verify` passed.

**Cause.** Such a layer reads one line for each row of the batch, and so passed for the reader of a table. The zeros gave 50 ± 0.03 Hz a spread of 19.

**Fix.** A batch that holds floats with three axes is no table, and a recurrent cell never reads one.

**Cost.** A table that comes in one batch with windows has its rows of zeros taken for padding again.

**What is left.** Windows that arrive flat, and are read step by step by a layer that is no cell, still pass for a table.

**Test.** `test_the_padding_that_a_layer_reads_step_by_step_sets_no_scale_and_is_not_far`.
