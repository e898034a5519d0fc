# A model that ends in a softplus did not learn targets near 0.02

**Found by** an independent test of plain programs on real fleets.

**How it showed.** The average had an R² of -502 and the final model 72, where pooled training gives 98. `verify` passed.

**Cause.** The layer that writes the targets is found with made-up outputs of 32, which a softplus passes as they are. That layer
then got the targets' scale of 0.021 ± 0.009, although it must write -3.9, which is 440 of those spreads away.

**Fix.** The model is also run with that layer at its planned mean. If the output is over a spread from it, the task is refused
with the wrapper that multiplies the output. Giving the layer the inverse of the softplus was not tried: targets of 0 have none.

**Cost.** Such a task needs one line.

**Test.** `test_small_targets_behind_a_softplus_train_with_the_printed_line` in `tests/tasks/test_exact_scaling.py`.
