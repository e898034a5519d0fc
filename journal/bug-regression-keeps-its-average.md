# A regression kept its average for any absent site

**Found by** the developers, in [mending the same for classifiers](bug-98-seal-gives-up.md).

**How it showed.** With one site of six away past the deadline, a gain of under 16 points of R² was refused, however like the others that site was.

**Cause.** Only rows with classes had recorded means, so the absent site was taken to lose nearly everything.

**Fix.** A site splits its rows at the median of their targets, and records each half's means and mean target. Several targets are added up first.
The seal moves all sites' halves to the same targets, along the line through the judges' two, and then treats them as classes. More wind moves a site along that line, and an offset in its target moves it off.
Targets beyond every judge's count as a gap, since nobody has judged there. Whole numbers in floats get both kinds of means, and the judges' scores say which count.

| Not built | Why |
| --- | --- |
| Bins at the fleet's mean and spread | A run without gossip has no such scales, and a target near the standard keeps none. Narrow bins also shrink the yardstick while they raise the noise |
| A split for each target | The halves of two targets that nearly agree differ by a few rows, which their difference would show. For the same reason halves are left out where they exceed their classes by a few rows |

The share at risk, as the median and the range of ten fleets of `experiments/seal/sensors.py`. Without means it is 1 among four sites, and 0.57 among eight.

| The absent site | Among 4 | Among 8 |
| --- | --- | --- |
| Is ordinary, with its own wind | 0.12, from 0.03 to 1 | 0.05, from 0.01 to 0.55 |
| Has storms, or readings of its own | 1 | 1, from 0.57 |
| Has higher targets | 1 | 1, from 0.57 |
| Has a part of its target reversed that moves no mean, and sensors that are a little off | 0.77, from 0.17 to 1 | 0.26, from 0.04 to 0.57 |

The last kind could pass for ordinary, until [narrow directions were stretched](bug-small-signs-pass-for-alike.md). In two simulated fleets of four, shipping past it would have lost 0.5 and 0.9 points.
An ordinary site is not always covered: one fleet of four still refused a gain of 4.9 points, with 0.26 at risk.

On six real nodes, of which one was killed at its first pass, a gain from 93.5 to 96.7 shipped.

**Tests.** `test_a_regression_ships_a_moderate_gain_only_past_a_site_whose_rows_the_judges_have`, and those of halves in `tests/learning/test_class_means.py`.

**Cost.** 84 bytes in a record. Peers learn two mean targets of each site.
