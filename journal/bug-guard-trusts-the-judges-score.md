# The guard for an absent site was off where it mattered most

**Found by** an independent test of [that guard](bug-absent-site-is-unlearned.md), on 3b4e7ea.

**How it showed.** Four sites had their own classes and no gossip, and the largest was cut off through aligning. The fleet sealed 33.0 for an average of 39.6, and `verify` passed.

**Cause.** The absent site was taken to fall from the average's score *on the judges' rows* to chance. But an average that leans to the largest site is poor for all others, so
that stake was negative. And a model that has unlearned a class scores 0 on it, not chance. In a large fleet the risk was also divided by the number of judges, however many sites were away.

**Fix.** `Withheld.covers` takes the fall to be from 100 to 0, or to 50 for flags, or to the average's own score if that is lower. Where no judge has some class, that goes for an adjusted loss too.
A large fleet discounts the risk only as far as the absent look like a sample of it:

- The part that counts is at least the share that is away. So 5% stake 0.25 point, and 25% stake 6.
- A region of five sites or more that is wholly away counts in full.
- So does everything, if over a tenth is away and no judge has some class. Below a tenth, a class that nobody uses would make every few deaths cost a gain.

A fleet that seals passes which over a third of the weight has missed now says so in `cut_short`. It cannot do better without waiting for those sites, and their rows do judge the model if they are back.

**Tests.** In `test_judging.py`: `test_an_average_that_is_poor_for_the_judges_may_still_be_good_for_the_unseen_site`, `test_a_gain_of_one_point_does_not_make_up_for_an_unseen_quarter_of_a_large_fleet` and
`test_a_large_fleet_seals_a_gain_unless_many_are_away_and_no_judge_has_some_class`. In the simulator: `test_absent_sites.py`, and `test_a_reason_is_named_if_three_sites_of_eight_miss_nearly_all_passes`.

On four real nodes, a rebuilt case went from 37.5 to 33.9 on 3b4e7ea. It now keeps the 37.5, and says why.

**Cost.** With one site gone for good, a fleet of 4 equal sites needs a gain of 33 points, one of 6 needs 16, and one of 16 needs 1.5. One of 600 with 5% gone needs nothing more than before, and with 20% gone 5 points.

**What no seal can see.** Under a tenth of a large fleet, spread over its regions, may be alone in what it knows. The judges' sums are then those of a fleet that lost as many ordinary sites, which must seal.
