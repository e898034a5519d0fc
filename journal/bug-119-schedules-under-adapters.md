# Schedules did not fit the run, and Lightning's callbacks ended it

**Found by** independent tests of loops and clients, on four real nodes.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A `Trainer` at a site of 2 million rows stayed in its warm-up: 64 for 85 | A `LambdaLR`'s end was looked for in its first 2¹⁸ steps only | The adapter states the length that it built the schedule for. For own loops the search goes on in strides to 2³⁰, and past restarts |
| A decay that read `trainer.max_epochs` climbed 17-fold | The adapter wrote -1 there | A scheduler's functions see the limits that it was built for. The rest of the module sees the run's length |
| `OneCycleLR` crashed every site | With `steps`, nothing was stretched | The adapters always stretch a schedule that has an end, also one by epochs at a site that finishes none |
| `EarlyStopping` fired in the passes: 83 for 93 | The passes' batches counted as epochs | Only the run stops Lightning |
| `StochasticWeightAveraging` ended aligning: 85 for 93 | It overwrites the weights, and skips `backward` | It is refused, as are the two finders that train on their own |

Reading the frameworks' source showed three more. Samplers were never told of a new epoch under Lightning. The `Trainer`'s `logging_steps=0.25` and its like were shares of 2³¹ steps.
Lightning divided each withheld loss by `accumulate_grad_batches`, which is now 1 in the passes.

**Not chosen.** Making `global_step` follow the run's progress would break `global_step % 5`. Restoring `current_epoch` after a restart would skip a hook that unfreezes layers at one epoch.

**Tried and undone.** In 34e35c41 a schedule without an end was stretched over the trainer's limit too. An independent test gave it `max_epochs=1000` and `ExponentialLR(0.9)`:
the rate died at once, and the average scored 14.6 for 84.3. A limit may be only a cap, so such a schedule keeps the trainer's pace.

**Tests.** `tests/frameworks/test_lengths.py`, and `test_a_long_function_is_stretched_too`.

**Cost.** `EarlyStopping` and `max_time` no longer end a site's training. The last epoch gets no `on_train_epoch_end`. The adapter relies on more of Lightning's loop.
