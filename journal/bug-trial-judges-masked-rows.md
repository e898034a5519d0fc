# The trial of standardising refused a loss that leaves out rows with a code

**Found by** an independent test of [frequent codes](bug-frequent-codes-were-pulled-in.md). ea43cdd has it too.

**How it showed.** A task's loss drops the rows in which a feature is 65535. The task was refused, with "cannot standardise them inside this model".

**Cause.** The trial's R² counted those rows. The model that is standardised by hand trains on them, since its mask no longer finds the code, and the others do not.
They scored 87 and 0.

**Fix.** The trial judges only the targets for which the loss has a gradient. That covers a mask before or after the model, one for each step of a window, and masked targets.
The two now score 95 and 100. With dropout on the inputs the same task is still refused, at 97 against 46.

**Tests.** `test_a_loss_that_leaves_out_rows_with_a_code_is_not_refused`, `test_a_model_that_would_train_badly_on_the_other_rows_is_refused`.

**Cost.** Up to 16 more passes, where a trial is needed. Where the loss is flat for the untrained model's errors, those targets are not judged either.
