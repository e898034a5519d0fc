# A sensor that was dead in most rows cost its site a place in the model

**Found by** an independent test of a5cf6b8. It was right at 3b4e7ea.

**How it showed.** One site of four had -9999 in 60% of a feature's rows, and was excluded as far from the fleet.

**Cause.** A code in most rows passed the screen by the site's own count, whatever the other sites read. For the same reason, a sensor that died late
could reach the model as it was, under scales with no room for it.

**Fix.** A site that finds itself far from the fleet in the run's first three quarters, and has let such codes pass, pulls them in from then on and measures itself anew.
The count stops once the fleet's scales are known. A run without aligning judges its model through the screen that training left in the checkpoint, not a new one.

**Tests.** `test_a_sensor_that_is_dead_in_most_of_one_sites_rows_is_pulled_in_and_the_site_trains`, `test_a_sensor_that_dies_once_the_scales_are_known_stays_pulled_in`,
and on real nodes `test_a_site_with_a_dead_sensor_contributes_and_judges_as_it_trained`.

**Cost.** Such a site mixes no weights until it has measured again. One that first hears of the fleet later than that is still excluded, and told why.

**At several sites.** An independent test of that fix gave two sites of four the dead sensor. Neither was far from the fleet, so the column's spread became thousands, and R² fell from 98.6
to 36. A site now also pulls its code in if some column spreads 12 times as far as at any one other site (`test_a_sensor_that_is_dead_at_several_sites_does_not_blind_the_others`).
So a code that is usual at some sites and absent at others is pulled in everywhere, as at 3b4e7ea.

**In 90% of the rows.** The first batches then have too few real readings to show a range, so the code went into the column's moments, and stayed there when the site measured
anew. Whenever the ranges are measured in the first 32 batches, a column with wild values now takes its moments from the sample
(`test_a_code_that_hid_the_range_in_the_first_batches_leaves_no_mark_on_the_moments`). On real nodes a site with the code in 97% of its rows contributes, and was excluded at ea43cdd.

**In 99% of all sites' rows** a task was reported as refused at the start. About 30 such tasks were all accepted at ea43cdd, so the cause is not proved. The check at the start now
pulls in every code, in all of its batches, so that none can reach the rows that it standardises by hand. On real nodes such a fleet scores 98.8, where ea43cdd gave -219,749 and a withheld score of 98.5.
