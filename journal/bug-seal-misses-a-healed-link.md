# The seal gave up on a site whose link had long healed

**Found by** the work on holding the passes for absent sites, and then in the simulator.

**How it showed.** One site of four was cut off for 7 to 31 hours, and was back 15 minutes before the deadline. The seal kept the average in three runs of four.

**Cause.** Probes of a peer that is down double their distance, so by then they were hours apart.

**Fix.** Two grace periods before the deadline, or when a late seal begins, every site probes as if its peers had only just failed.

**Test.** `test_sites_whose_links_heal_shortly_before_the_deadline_are_heard`.

**Cost.** About ten more dials to each neighbour that is down. A link that heals early in a long wait may still be noticed only then.
