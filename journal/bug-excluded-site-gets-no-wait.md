# A site that was cut off over the cutoff got no wait for its classes

**Found by** a reading of [the rule for waiting](holding-the-passes.md).

**How it showed.** The passes waited for a site with classes of its own if it left just after its contribution, and not if it left just before.

**Cause.** The rule knew only the classes in contributions.

**Fix.** Each site also records the classes of the peers that it has met in gossip. Those of an excluded site now count for the wait, and for [the loss](bug-passes-unlearn-the-absent.md).
Such a site may have been dead for days, so it gets only the time that the passes can spare, and never makes the run late.
Not every site has met it. So it does not move the schedule back when it returns: sites that disagreed on that would do so in every lap.

**Test.** `test_spare_time_goes_to_an_excluded_site_with_a_class_of_its_own`.

Four real nodes with no time to spare, one of which was back for half of the passes, scored 94.4, and 95.2 before.

**Cost.** If such a site is dead, the run uses most of its spare time, unless `finish` excuses it.
