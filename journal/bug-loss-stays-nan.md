# A trainer whose every batch gave NaN was never replaced

**Found by** an independent test of the clients, at 3b4e7ea.

**How it showed.** A loss kept a running mean in Python, and one NaN spoiled it for good. The site skipped all batches to the cutoff, with 148 steps of 2,048.

**Cause.** Only exceptions counted towards failing the trainer.

**Fix.** It also fails after 128 batches in a row without a finite row, if they were drawn at random and no weight is NaN. A stream may pass through a long gap, and bad weights are rolled back.

**Test.** `test_a_task_whose_loss_stays_nan_on_sound_weights_fails_so_that_it_is_restarted`.

**Cost.** The steps since the last checkpoint. A Dataset that goes bad for most but not all of its rows is still not restarted.
