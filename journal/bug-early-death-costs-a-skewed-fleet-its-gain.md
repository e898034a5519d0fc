# One early death cost a fleet with skewed classes its gain

**Found by** an independent test of the seal, on real nodes. It was a regression of 25bb5c7.

**How it showed.** Each of four sites had 89% of one class and 2% of every other. One died at a fifth of the training. The fleet kept its average of 79.8, where 105ad6b sealed 89.5.

**Cause.** A site that had nine times the others' rows of a class counted with all of those rows. That ignored what the judges had seen: they had rows of the class, and the candidate was no worse on them.

**Fix.** The ratio is gone. An excluded site counts with its rows beyond the others' mix of classes, times the fall in the judges' recall of each class. The square of its share of the training is still the least.
One more row is added to each class's evidence, and is lost as far as the absent sites hold that class. So a class without judging rows is guarded as before, and one with many is judged by them.
The case now seals 89.7. One with five sites, which kept 63.8, seals 90.0. Where the dead site alone has two classes, the fleet still keeps its average of 80.9.

**Cost.** A small fleet may judge a class by under ten rows, so luck has a part. The judging rows of this case were drawn again 500 times, and the rule was worked out on each draw.
It sealed this gain in 85% of them, a gain of three points in 73%, and [a loss](bug-class-that-others-have-little-of.md) in 5% to 8%.

**Tried.** More doubt, of half the root of the rows, sealed that loss in 1% to 3%, but these gains in only 71% and 52%. The whole root never sealed it, and left 44% and 22%.

**Tests.** `test_the_judges_own_rows_show_whether_an_early_leavers_class_is_kept` and `test_600_sites_with_skewed_classes_seal_40_points_though_30_have_died`.
