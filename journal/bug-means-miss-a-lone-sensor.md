# Many like sensors, or a large unit, hid how an absent site differs

**Found by** an independent test of [the means of regressions](bug-regression-keeps-its-average.md), on four real nodes.

**How it showed.** One site died early in the passes. Where one of its inputs had the opposite effect, the fleet shipped an R² of 64 for an average of 72. Where its second target was 14 degrees higher, 72 for 77. `verify` passed.

**Cause.** The yardstick is the distance between classes, and 23 sensors that follow the wind made that long beside the one that was reversed. Several targets were added up raw, so kilowatts hid degrees.
And with [few rows for its columns](bug-small-signs-pass-for-alike.md), a site stretched nothing.

**Fix.** A site shrinks each of the 16 leading directions of its correlations to the variance of two columns. Correlations have no unit, so another unit still shows.
Several targets are standardised by the fleet's scales, and count among the inputs. With few rows, all but the wide directions are stretched as a whole.

The share at risk among four sites, as the least, the median and the most of six fleets:

| The absent site | Before | Now |
| --- | --- | --- |
| A reversed input, in a regression | 0.09, 0.32, 0.93 | 1 |
| The same, with classes | 0.07, 0.31, 0.62 | 0.89, 1, 1 |
| A second target that is higher | 0, 0.07, 1 | 1 |
| A second target that is reversed | 0, 0.07, 0.98 | 0.94, 1, 1 |
| Another of 600 sensors shows the fault | 0, 0.01, 0.12 | 0.50, 0.54, 0.70 |
| Ordinary, in that regression | 0, 0.06, 0.86 | 0, 0.03, 0.73 |
| Ordinary, with 600 sensors | 0, 0.01, 0.12 | 0.06, 0.08, 0.23 |
| Ordinary, in `sensors` | 0.04, 0.26, 0.69 | 0.04, 0.21, 0.59 |
| Ordinary, in the zoo's `mix` | 0.33, 0.67, 0.90 | 0.38, 0.71, 1 |

| Tried | Result |
| --- | --- |
| Only the targets among the inputs | Finds the higher target, and leaves the reversed input at 0.32 |
| Any gap beyond the judges' variety counts in full | The reversed input is at 1 in the median, but at 0.09 where winds differ |
| Shrinking before stretching | 0.16 with 600 sensors |

**Tests.** `test_neither_many_like_sensors_nor_a_large_unit_hide_how_a_site_differs`, and `test_nor_is_it_among_very_many_sensors`.

**Cost.** Up to 26 more products of the sample with 16 columns, at each checkpoint. Several raw targets need gossip to have means. Means that 0.11.0 recorded can look unlike newer ones, and the seal then refuses more.

**What remains.** Classes with the same means and another shape: `test_nor_is_a_site_whose_classes_differ_only_in_their_shape`.
