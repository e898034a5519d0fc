# After its own outage, a site presumed a long-dead member to be up

**Found by** a story of the simulator, when other fixes changed its timing.

**How it showed.** One member died, and another was later cut off for 25 s. The whole cell then got the average 70 s late, and nobody named the dead member as the cause.

**Cause.** A site that comes back from an outage presumes that all who had failed are up. Its outage had also tripled its patience, so it took 108 s to find the dead member a second time.

**Fix.** It presumes that only of peers that failed with the outage. One that had failed while others still answered is only probed again.

**Cost.** If such a peer has returned meanwhile, it counts as down until that probe is answered.

**Test.** `test_a_flickering_cell_names_the_contributor_that_it_waits_for_and_counts_from_when_it_went`, at 12.1 bits with real cuts.
