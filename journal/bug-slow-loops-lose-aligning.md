# Own loops that are slow to join again lose aligning

**Found by** the work on [long outages](bug-outage-ends-aligning.md).

**How it shows.** In the simulator, four sites lose power in the last pass, and their loops take five minutes to join again. The fleet seals no correction. At two minutes nothing is lost.

**Cause.** A daemon knows that a task's trainer is starting, since it starts it. It cannot see a loop before that joins, and gives it three minutes.

**Fix.** A site that is in the average has had a trainer. If its daemon has met none since it started, it expects one for as long as the seal would wait for its score:
aligning's planned time, and at least ten minutes. Roll calls go on without a minority after their usual few waits, so only a fleet that lacks most of its loops waits that long.
A trainer that has failed or left is given up as before.

**Cost.** If the daemons restart and most loops never do, the fleet keeps its average that much later. `status` names the sites meanwhile, and `finish` ends the wait.

**Tests.** `test_loops_that_take_five_minutes_to_join_after_a_power_cut_forfeit_nothing` and `test_an_unseen_trainer_is_expected_for_a_bounded_time`.
