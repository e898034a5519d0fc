# A class or a site outside the average was missing from the next run's record

**Found by** an independent test of 0.15.0 on real nodes. Both facts were taken from the average's contributors alone.

**A class that only the passes taught.** Its only site missed January's cutoff and joined the passes, so the model found 96% of it. That site was retired in February, the recall fell to 0, and `verify` passed, since the parent's record gave the class no rows.
A parent now also knows each class that its seal judged on 16 rows or more. That is worked out as the parent is read, so it holds for stored models, whose bytes must not change. A class that the seal had no room to list is still missed.

**A site that a salvage went without.** `verify --site` answered no, although that site's gossip had given the model a recall of over 80 on its class. The salvage's plan now lists such sites, and the answer is "could not check", as for an excluded one.

**Tests.** `test_a_class_that_only_the_passes_taught_is_known_to_the_next_run` and `test_nobody_is_told_that_a_site_which_was_left_out_has_not_shaped_a_salvage`.
