# A quick finish during a fault ships the average

**Found by** a sweep of the simulator: `--healing` seeds 32000425, 32001604 and 33001628, and with `--whole` 32001741 and 33001706. **Open.**

**How it shows.** Three ship none of their passes, and two an earlier model. In each, `finish --quick` comes near a fault of 400 or 1,200 s: trainers hang or fail, or disks are full.

**Cause.** After that order, the seal takes such sites as down, and waits only two grace periods for them. That is documented, and `test_bytes_that_no_trainer_scores_do_not_ship[True]` demands it.
The check against the twin demands the opposite. No fix was tried. The one to try is to wait for running sites until `--give-up`, as the writing of the result already does, which changes that promise.

**Test,** expected to fail: `test_a_quick_finish_keeps_its_passes_while_trainers_hang_for_some_minutes`.
