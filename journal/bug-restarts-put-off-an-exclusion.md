# A member that keeps restarting puts off a dead one's exclusion

**Found by** the work on [flapping members](bug-flapping-renews-grace.md).

**How it shows.** In the simulator, one site of four dies at the cutoff, and another loses power every 82 s. With a grace period of 102 s, the dead one is excluded after 928 s, once the other has stayed up.

**Cause.** A majority must each find the site overdue, and a restart forgets the timer.

**Still open.** Without that member's word a minority would exclude a site. A fix would keep the timer on disk, and was not tried. The bug costs only time.

**Test.** `test_a_dead_member_is_excluded_while_one_that_the_quorum_needs_keeps_restarting`, which is expected to fail.
