# Many like sensors, or a large unit, hid how an absent site differs

**Found by** an independent test of [the means of regressions](bug-regression-keeps-its-average.md), on four real nodes.

**How it showed.** One site died early in the passes. Where one of its inputs had the opposite effect, the fleet shipped an R² of 64 for an average of 72. Where its second target was 14 degrees higher, 72 for 77. `verify` passed.

**Cause.** The yardstick is the distance between classes, and 23 sensors that follow the wind made that long beside the one that was reversed. Several targets were added up raw, so kilowatts hid degrees.

**Fix.** In a regression, a site shrinks each of the 16 leading directions of its correlations to the variance of two columns. Correlations have no unit, so another unit still shows.
Several targets are standardised by the fleet's scales, and count among the inputs. On real nodes both fleets now keep their average, and one with two targets and an ordinary dead site ships 93.3 for 82.2.

The share at risk among four sites, as the range of three to six fleets:

| The absent site | Before | Now |
| --- | --- | --- |
| Has a reversed input among 24 | 0.09 to 0.36 | 1 |
| The same among 400 | 0.03 to 0.26 | 0.99 to 1 |
| Has a second target that is higher, or reversed | 0 to 0.20 | 1 |
| Is ordinary, with 24 inputs and its own wind | 0 to 0.25 | 0.02 to 0.17 |
| Is ordinary, with 400 inputs and a third or thrice the rows | 0.01 to 0.10 | 0.01 to 0.03 |
| The same with 784 | 0.01 to 0.04 | 0.02 to 0.11, and once 0.44 |
| Is ordinary, in `sensors` | 0.04 to 0.55 | 0.07 to 0.48 |

## A first fix caused a regression

a303c21e shrank classifiers too, after stretching, and with few rows stretched all but the wide directions as a whole. That also found a fault in another of 600 sensors (0.54 for 0.01).
But an independent test found that an ordinary site with fewer rows of 400 sensors then looked wholly unlike the judges: 91.8 shipped for 99.1. Each site fits its own transform, and that one depended on its count of rows.

| Tried | A classifier's reversed input | Another of 600 sensors | The tester's ordinary site | Ordinary, with classes of other shapes and mixes |
| --- | --- | --- | --- | --- |
| **As in 0.11.0** | 0.07 to 0.31 | 0.01 to 0.12 | 0.09 | 0 to 0.17 |
| a303c21e | 0.89 to 1 | 0.50 to 0.70 | 1 | 0 to 0.37 |
| The same, by no count of rows | 0.89 to 1 | 0.50 to 0.68 | 0.25 | 0 to 0.36 |
| As regressions now do | 0.91 to 1 | 0.14 to 0.29 | 0.30 | 0 to 0.55 |

A share of 0.25 at one site of four asks for a gain of 8 points, and ordinary sites are the common case. So classifiers are back as they were.

| Also tried, on regressions | Result |
| --- | --- |
| Only the targets among the inputs | Finds the higher target, and leaves the reversed input at 0.32 |
| Any gap beyond the judges' variety counts in full | The reversed input is at 1 in the median, but at 0.09 where winds differ |

**Tests.** `test_neither_many_like_sensors_nor_a_large_unit_hide_how_a_site_differs`, and `test_a_site_with_fewer_rows_of_very_many_sensors_is_like_the_judges`.

**Cost.** 15 more products of the sample with 16 columns, at each checkpoint. Several raw targets need gossip to have means. A regression's means that 0.11.0 recorded can look unlike newer ones, and the seal then refuses more.

**What remains.** `test_nor_is_it_among_very_many_sensors`, and `test_nor_is_a_site_whose_classes_differ_only_in_their_shape`.
