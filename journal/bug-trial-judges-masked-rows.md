# The trial of standardising refuses a loss that leaves out rows with a code

**Found by** an independent test of [frequent codes](bug-frequent-codes-were-pulled-in.md). ea43cdd has it too.

**How it shows.** A task's loss drops the rows in which a feature is 65535. The task is refused, with "cannot standardise them inside this model".

**Cause, from reading.** The trial's R² counts those rows. The model that is standardised by hand trains on them, since its mask no longer finds the code, and the others do not.

**Still open, and no fix has been tried.** Judging only rows without a pulled-in reading should settle it.

**Test.** `test_a_loss_that_leaves_out_rows_with_a_code_is_not_refused`.
