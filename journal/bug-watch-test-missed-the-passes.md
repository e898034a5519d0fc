# The browser test of a real fleet failed now and then

**Found by** a full run of the tests.

**How it showed.** `test_a_real_fleet_from_before_its_nodes_start_until_fetch` waited in vain for the chart of the score so far.

**Cause.** `watch` spreads its looks over the planned 20 minutes, and hears of a `finish` only at its next look. A site tells its score so far only during the passes, which took about ten seconds.
The logbook showed three looks at each site, and the last came after the end. So the test asked for a chart that `watch` had no bytes to promise.

**Fix.** The test's budget now pays for a look every one or two seconds, and the test asserts that before it starts `watch`. In three runs the chart got 18 to 20 points. No assertion was removed.

**Cost.** The bound on the observer's bytes grows with the budget, so it says less here. It was already far off, with 4 kB spent of 144 kB.
The test still needs one look to fall within the passes, and does not hold them until one has.
