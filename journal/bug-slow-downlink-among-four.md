# One slow downlink makes a fleet of four late

**Found by** a sweep of 24 cases after [bug 29's fix](bug-29-one-crawling-downlink.md).

**How it shows.** In the simulator, one site of four receives at a tenth of its rate from the cutoff. The others have the average 139 s after the deadline.

**Cause.** The slow site relays a third of each other site's contribution to its fellow keepers. A relay that still moves is not bypassed, and the site looked for a slow downlink only
once its cell had decided. It cost more than time: one healthy site had not stored by the deadline, and was excluded.

**Fix.** It now looks while the cell stores, too. If its own contribution is decided, and it has long been pulling from most of the sites whose copies it keeps, it hands off its work.
The other keepers then share its third.

**Cost.** A keeper of two sites with slow uplinks may hand off work that it could have done.

**Test.** `test_a_downlink_at_a_tenth_of_its_rate_does_not_make_three_other_sites_miss_the_deadline`.
