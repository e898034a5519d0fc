# `forecast` held the layers under a head of zeros

**Found by** a review of [the fix for real sites](resting-weights.md#a-head-that-began-at-zero).

**Cause.** Simulated sites did not record what their optimizers train, so the passes took such layers for resting.

**Fix.** They keep the same record, and both kinds of simulated passes get it.

**Test.** `test_so_it_does_in_the_learning_simulator`.
