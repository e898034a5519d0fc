# Bug 7: one bad cell or site ruined the model for all

**Found by** trying faulty data as a new user would, at edf8ae2.

**How it showed.** One wild row in 16,000 took a classifier from 96 to 16. A stuck sensor, an idle turbine and a site that logged watts did like harm, all with status 0.

**Cause.** Sites pooled plain means and variances, so any one could move everybody's scales. And each guessed the loss from its own labels, so the idle turbine took its zeros for flags.

**Fix.** Each site screens its batches, a constant column abstains, and a panel of sites decides the scales, the loss and who is far from the fleet.
[Bad cells and bad sites](bad-data.md) has the options, and [the cases](failing-cases.md) their scores on real nodes.

**Cost.** Up to 0.2 ms a batch once the scales are known, and 53 kB a site for 8 features. An honest minority of under an eighth is excluded unless `keep_outliers` names it. The shipped model is not screened.
The screen has had bugs of its own, some still open: see [frequent codes](bug-frequent-codes-were-pulled-in.md) and [far codes](bug-far-code-blinded-its-feature.md).

**Tests.** `test_a_wild_feature_is_pulled_in_and_nothing_else_changes`, `test_a_stuck_sensor_and_wild_cells_leave_the_scales_alone` and `test_an_idle_site_takes_the_fleets_word_that_its_zeros_are_quantities`.
