# One broken link held the whole passes for a site that was up

**Found by** an independent test of the core, on real nodes.

**How it showed.** Two members could not reach each other. A run of 80 s ended after 142, and `status` named a healthy site as absent.

**Cause.** Absence was one caller's view, and the hold asked only over the same link.

**Fix** (caaf935d). The hold also asks through a mate. A member that cannot reach one who answered another's roll call says so, and calls a visit only if the next two that are asked cannot. The same run then ended after 59 s, with no hold.

**Test.** `test_one_broken_link_neither_holds_whole_passes_nor_keeps_its_ends_out`.

**Cost.** Up to three calls for one, each time that a hold asks after a site that is down.

**What it uncovered.** Its bytes moved `test_a_slow_link_that_its_own_gauge_misses_owns_nothing_when_time_is_short`. With 3% of packets lost, two sound members timed 0.56 and 0.6 of the median, counted as slow, and never owned again.
The slow one timed 0.2 to 0.3. The bar is now 0.5, for 0.6.
