# A salvage misjudged the sites that it goes without

**Found by** the audit's `salvage`, and a reading of the known issues.

**How it showed.** An undisturbed salvage whose passes gained nothing said that "sites that might have shown one did not score it". And five lost sites of one region counted as five scattered ones, so a gain shipped that the stuck run would have refused.

**Cause.** Such a site stood in the verdict like one that may yet score, and its trace had its name but no region.

**Fix.** The trace has the region, from the stuck run's plan. A site that is gone still counts in what a gain must cover, but no longer as a score that is missing.

**Tests.** `test_a_salvage_does_not_take_a_lost_region_for_scattered_sites` and `test_a_salvage_that_shows_no_gain_does_not_blame_the_sites_that_it_goes_without`.

**Cost.** A salvage without a whole region needs a larger gain.
