# The adapters lost their passes or their place, and a mended optimizer was ignored

**Found by** independent tests of loops, models and the operator's steps.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| `compute_loss_func` made no pass: 66 for 94 | It got no `num_items_in_batch` | The `Trainer` counts and prepares the batch, as in training | `test_the_trainers_loss_gets_its_count_of_items_in_the_passes_too` |
| A restart repeated the first epoch's rows | Accelerate seeds each order by a count of epochs | Checkpoints hold the counts of a loader and its samplers | `test_a_resumed_feed_goes_on_where_it_stopped` |
| `EarlyStopping` crashed each start after the cutoff | An epoch without a batch had its end's hooks called | The epoch that the run ends has none | `test_early_stopping_ends_no_run_and_survives_a_start_without_batches` |
| A 4-bit base ended `plan` in a traceback | It cannot load its own state dict | It is refused by name | `test_a_weight_that_bitsandbytes_has_packed_is_refused_by_name` |
| A mended `weight_decay` had no effect, 65 for 96, and another optimizer failed for good | The checkpoint's settings overwrote the code's | Checkpoints also record the settings as built, and what differs from those wins | `tests/trainer/test_mending.py` |

**Cost.** Two optional keys in a checkpoint. One that 0.8.0 wrote has neither, so a mend made together with the upgrade is still overwritten.

**Tried and undone.** A scheduler's own mended settings won too, at first. An independent test shortened a cosine in mid-run, which took the rate to 61 times its peak: 53.5 for 92.1.
[The second try](bug-120-mended-schedules-and-callbacks.md) replays the schedule.
