# Own loops that are slow to join again lose aligning

**Found by** the work on [long outages](bug-outage-ends-aligning.md).

**How it shows.** In the simulator, four sites lose power in the last pass, and their loops take five minutes to join again. The fleet seals no correction. At two minutes nothing is lost.

**Cause.** A daemon knows that a task's trainer is starting, since it starts it. It cannot see a loop before that joins, and gives it three minutes.

**Still open.** A longer wait would also be spent on every loop that never returns. No other fix was tried.

**Test.** `test_loops_that_take_five_minutes_to_join_after_a_power_cut_forfeit_nothing`, which is expected to fail.
