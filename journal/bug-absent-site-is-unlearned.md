# One site's outage made the fleet seal a loss, and report a gain

**Found by** an independent test of the merge under faults.

**How it showed.** Four sites had their own classes, and one was cut off from the first pass to the seal. The final model scored 81.7, from an average of 90.5. The manifest said 91.1 to 95.6, and named no trouble.

**Cause.** The passes unlearned the absent site's classes, and the seal asked only the sites that had made them.

**Fix.** A candidate lists the sites of its last 8 to 16 passes. Weight that is neither among those nor scores is *unseen*. `Withheld.covers` assumes that it falls to chance, or that its loss triples where there is
no such score, and asks that the gain outweigh that. If it does not, the seal waits for more scores: two grace periods for sites that are down, and longer for trainers that are starting. Then it keeps the average, and says why.

An independent test of the fix got past it twice. I had let the site fall only to the best constant on the judges' rows, which is 95 where those are healthy. And a site that scored on training rows counted as seen, though its scores were dropped.

Nothing can measure a model on the rows of a dead site, so the size of the risk is a guess. The worst case in full would refuse every gain under 4 points whenever 5% of a large fleet is dead, although others have those sites' classes. So
among more than four judges the risk is scaled by 4 over their number, and 0.3 point is let pass. The constants are reasoned from this case and from `turbine` at 6 sites, and not tuned. A large fleet that loses a region with classes of its own is not guarded.

**Tests.** `test_turns.py::test_a_small_gain_does_not_ship_while_a_site_that_missed_the_passes_has_not_scored_it`, and `test_judging.py::test_a_gain_of_four_points_does_not_make_up_for_one_unseen_site_of_four`.

**Cost.** A small fleet that loses a site for good keeps its average unless the gain is large: about 20 points at 4 sites, and 1 at 16. One more bitmap in each baton.

**Since then** the size of the risk [has changed](bug-guard-trusts-the-judges-score.md).
