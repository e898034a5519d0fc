# A set point that is rarely lowered ruins the model

**Found by** an independent test of the clients, at 105ad6b.

**How it shows.** A feature is 3,600 ± 3 kW, and anywhere from 500 to 3,000 in 2% of the rows. Those train as about 3,585. The final model meets them as they are, and scores -4,712 where 99.99 is reported.
And a site that has over 5% of such rows, where the others have fewer, can be excluded as far from the fleet. `keep_outliers` lets it in.

**Cause.** Wild readings count as real only if their targets' mean is unusual, and curtailed power is ordinary power. A profile counts them only once they are in range.

**Tried, and not kept.** If most judges had six different wild values of a feature in their first batches, such values passed up to 512 widths out, and the scales made room as for a code. R² on four real nodes, one run each:

| Data | 105ad6b | With that rule |
| --- | --- | --- |
| The set point | -4,712 | 99.9 |
| Spikes of 70 to 1,400 spreads in 2.5% of all sites' rows, scored on clean rows | 99.6 | 99.7 |
| The same, scored on rows with spikes | -298,230 | 97.0 |

A busy machine let the runs with spikes make only 408 and 792 of their 1,024 steps. No harm was seen. But [the like rule for targets](bug-rare-real-targets-dropped.md) had passed such checks too,
before an independent test ruined a model with it, and this one has had no such test.

That rule did not help the excluded site. Also excusing a wide spread in such a column did, but it let in a site with spikes in a fifth of its rows, which took a small fleet from 99.4 to 54.7.

**Tests,** both expected to fail. `test_a_features_rare_far_readings_train_as_they_are_if_most_sites_have_them`, `test_a_site_with_a_few_more_of_those_readings_is_not_far_from_the_fleet`.
