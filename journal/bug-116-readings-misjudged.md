# Bug 116: sites' readings were misjudged

**Found by** independent tests of the readers and of signing a model off.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| Spikes in 0.5% of a rounded sensor's rows excluded a sound site | The range trimmed 5% of the distinct values, and each spike was one of a few dozen | It also trims 2% of the rows. No value counts more often than the eighth most frequent, so a code still cannot set the range | `test_spikes_among_rounded_readings_exclude_no_site` |
| A site in MW among kW trained with the others: R² 67 | Its mean, counted in spreads, had to be within 50% of the fleet's, and that moves with the wind | Within a factor of 4 | `test_a_smaller_unit_is_found_in_other_weather_too` |
| Classes in another order passed: 32 | The list was known by its column's name | In the fleet's table, classes are compared whatever the column is called. Words that the fleet lacks still stand for those in their places | `test_classes_are_compared_under_another_label_too` |

Trimming as large a share of the rows as of the values landed first. An independent test of it had `plan` refuse a sound target that is quiet in four rows of five.

**A second round.** Spikes in 3% of a rounded sensor's rows still excluded its site, though the same readings unrounded did not. Features now lose 5% of their rows at each end, as of their values. Targets keep 2%, for the reason above.

A column whose mean is near 0 was never found in a smaller unit, since its mean says nothing. A lone target that is 100 times smaller while all of the site's features are usual now excludes it: such rows contradict the fleet's, unless an integer input explains them.
At first one target of several did too. An independent test lost a sound site's other target by that, so such a site is only named.
For a feature no fix is possible, since a quiet sensor gives the same bytes. It trains, and `status` names it (`test_a_site_whose_features_are_as_quiet_trains_and_is_named`).

**What stays.** A sensor with under eight levels gains nothing from the trimming.

**Cost.** The range takes a second sort of the sample.
