# A trainer that was starting again counted as lost, and the seal dropped all passes

**Found by** an independent test that checks its record against each promise.

**How it showed.** Past the deadline, the trainer of a site with over half of the weight was killed once, and read its rows for 200 s. The fleet sealed no correction within seconds: 17 for 89.

**Cause.** The state stays `failed` until the next trainer attaches, so after three minutes it was lost although its process was busy. And the seal did not wait at all for lost trainers, where sites that are down got ten minutes.

**Fix.** A trainer whose process is busy is not lost. A site whose trainer is lost is awaited like one that is down. Past the cutoff a failed trainer is started again within two minutes, where the pause could be thirty.

**Tests.** `test_the_successor_of_a_failed_trainer_is_not_lost_while_it_is_busy_starting` and `test_past_the_deadline_lost_trainers_with_most_of_the_weight_still_get_ten_minutes`.

**Cost.** A fleet that has lost half of its trainers for good ends up to ten minutes, or aligning's planned time, later.
