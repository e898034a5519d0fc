# A quick finish during a fault shipped the average

**Found by** a sweep of the simulator: `--healing` seeds 32000425, 32001604, 33001628, 31002826 and 32002811, and with `--whole` 32001741 and 33001706.

**How it showed.** Five shipped none of their passes, and two an earlier model. In each, `finish --quick` came near a fault of 400 or 1,200 s: trainers hung or failed, or disks were full.

**Cause.** After that order, the seal took such sites as down, and waited only two grace periods for them. That was documented, and two tests demanded it, while the check against the twin demanded the opposite.

**Fix.** After that order, sites that answer but cannot score get the seal's long wait, if the candidate would not ship without them. `--give-up` ends it, as it ends the wait for a trainer to write the result.
Mending often takes a restart, so the wait lasts ten minutes beyond the last answer of such a site. All seven seeds pass.
A first version did so after any order. `test_troubled_fleet` then waited for a trainer that had hung since training, so a run that was only ended early keeps the short wait.

**Tests.** `test_a_quick_finish_keeps_its_passes_while_trainers_hang_for_some_minutes`, and `test_a_quick_order_leaves_time_to_mend_running_sites_by_a_restart`.

**A promise changed.** `--quick` used to end the seal within two grace periods, or ten minutes for starting trainers. For sites that run, it now takes up to aligning's planned time.
Two tests demanded the old promise, and an independent reader judged both changes to be easings. `test_bytes_that_no_trainer_scores_do_not_ship[True]` and the one-day case of
`test_an_order_that_came_in_aligning_leaves_trainers_time_to_start_and_score` keep their limits, but only after `--give-up`.
`test_a_quick_order_without_trainers_ends_by_itself_or_sooner_after_giving_up` holds `--quick` alone to the new promise.

**Cost.** With trainers that never return, `--quick` alone ends as much later as aligning was planned to take. One broken trainer also holds the seal if it is a dead site that it lacks.

**What remains.** The seal hears of `--give-up` only between its rounds, which grow to an eighth of aligning's planned time. Ending its pause early did not help, since the request for scores is itself held that long.

Sites that are down get only the short wait, as `--quick` promises. `--small --finish` seed 31003285 loses its six passes so, to a power cut in the seal.
Waiting for those too would leave an operator whose sites are dead with no quick order but one that drops unwritten passes.
