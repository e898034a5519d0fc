# `Standardized` took the rows' weights for the targets

**Found by** an independent test of the clients, at ea43cdd.

**How it showed.** With rows of `(x, y, weight)` and a task's own loss, R² was -604,394, with status 0. Without the wrapper it was 99.9.

**Cause.** The wrapper standardised a batch's last tensor for the loss.

**Fix.** With three tensors or more, the loss is run once to see which one it compares with the outputs, and that one is standardised.

**Test.** `test_the_remedy_standardises_the_targets_wherever_they_stand`.

**Cost.** One more call of the loss in each program, for such batches.
