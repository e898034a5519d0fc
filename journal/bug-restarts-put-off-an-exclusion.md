# A member that keeps restarting puts off a dead one's exclusion

**Found by** the work on [flapping members](bug-flapping-renews-grace.md).

**How it shows.** In the simulator, one site of four dies at the cutoff, and another loses power every 82 s. With a grace period of 102 s, the dead one is excluded after 928 s, once the other has stayed up.

**Cause.** A majority must each find the site overdue, and a restart forgets the timer.

**Fix.** A member keeps on disk for how long each undecided site has been unheard, and goes on from there unless it has heard the site since its start. A majority must still each find the site overdue.

**Cost.** Sixteen small writes in a grace period, only while an undecided member is silent.

**Test.** `test_a_dead_member_is_excluded_while_one_that_the_quorum_needs_keeps_restarting`.
