# Bug 29: a flapping member renewed a dead one's grace period

**Found by** an independent test of the core, as a lead. The simulator then showed it.

**How it showed.** One site of five died at the cutoff, and another dropped out every 82 s. With a grace period of 102 s, the dead one was excluded after 765 s, or after 1,883 s if the other lost power each time.

**Cause.** In a small cell, two absent members look like a fault of the site's own. Each return therefore made it presume everybody up, and time the dead one anew. With four sites, each loss of the quorum did so too.

**Fix.** The end of an outage still gives everybody a whole grace period. But a site that was never heard is also overdue after two in all, counted only with a quorum. Both cases now take 224 s.

**Test.** `tests/simulator/test_flapping.py`.

**Cost.** A site that stays unheard through several outages of its cell gets two grace periods in all, where it had one after each.

A member that the quorum needs and that keeps restarting had [a fix of its own](bug-restarts-put-off-an-exclusion.md).
