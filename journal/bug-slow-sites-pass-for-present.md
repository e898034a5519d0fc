# A site that counted as slow was in no pass, and was not waited for

**Found by** an independent test of the core, with a full disk, in both kinds of passes.

**How it showed.** In sketched passes, a site whose disk was too full for the average was in none of them: 73.3 for 96.5. In whole passes, a disk that filled cost over half of the site's gradients: 86.4 and 88.8 for 93.8.
A faded link did the same. `verify` passed, and nothing was cut short.

**Cause.** "Slow" was meant to spare a site from relaying and owning. It also meant that nobody waited for its gradient, while it still counted as present.

**Fix.**

- In sketched passes, a member says that it still lacks the weights, and then counts as absent. A slow fetch, which may only have met an outage, no longer makes a site slow that the passes would be held for.
- In whole passes, a failing disk only keeps a member from owning.
- A member with classes of its own that has once missed a step is awaited by every owner from then on, for as long as the passes would be held for it. That time counts as a hold, so it takes no passes. Afterwards, a slow one counts as absent.
- A member that reaches no majority of its cell counts as absent, and does not end a hold. One that reached only one mate for 25 s had been declared back on that mate's word: 82.0 and 85.9 for 93.8.

At first the slow member was named only late in a visit. A tester's `finish` missed that moment, and ended the passes at 22 of 172. An owner that has waited for it now names it through its next visit too.

We did not hold the baton for a slow member, as for an absent one. It is ready at once, and would be late again.

On real nodes, one run each: the disk that fills in whole passes now gives 94.1, and the site with one mate 91.7. The disk that is full for 60 s, until after the deadline, gives 91.1.

**Tests.** `test_the_passes_wait_for_a_site_whose_disk_is_too_full_for_the_average`, `test_whole_passes_step_with_a_slow_member_that_has_a_class_of_its_own`, in which it had been in 2 of its 10 visits,
`test_whole_passes_wait_for_a_site_that_reaches_only_one_mate`, `test_a_slow_member_that_sets_the_pace_of_whole_passes_is_named_and_can_be_excused` and `test_a_short_outage_in_a_handover_does_not_make_the_sites_link_slow`.

**Cost.** The only site with a common class sets the pace of its cell's whole passes if its link is slow, up to the deadline, and the run then ends late. `status` names it, and `finish` excuses it.
