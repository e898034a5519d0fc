# A fleet that kept its average named no reason

**Found by** an independent test with [a broken link](bug-two-broken-links-slow-the-passes.md), in two of five real fleets.

**Cause.** Only what cuts aligning short had words. If the passes were made and their correction lost to the average, `fetch` and `verify` showed two equal scores and nothing else.
Those two fleets were not traced. The broken link kept one site out of most slices, which may be why their corrections lost.

**Fix.** `fetch`, `verify` and `local` say that no correction showed a gain on withheld rows. That follows from the manifest, so it holds for earlier runs too.

**Test.** `test_a_fleet_that_makes_all_passes_and_keeps_its_average_says_why`.
