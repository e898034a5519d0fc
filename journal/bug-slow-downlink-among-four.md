# One slow downlink makes a fleet of four late

**Found by** a sweep of 24 cases after [bug 29's fix](bug-29-one-crawling-downlink.md).

**How it shows.** In the simulator, one site of four receives at a tenth of its rate from the cutoff. The others have the average 139 s after the deadline.

**Cause.** The last two decisions come 127 s after the deadline. Probably a relay that still moves is not bypassed, but that is not traced.

**Still open.** Handing off the slow site's share of the sum does not help, since that comes after the decisions. No other fix was tried. The bug costs only time.

**Test.** `test_a_downlink_at_a_tenth_of_its_rate_does_not_make_three_other_sites_miss_the_deadline`, which is expected to fail.
