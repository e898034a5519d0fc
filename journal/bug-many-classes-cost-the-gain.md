# With 100 classes, one early death costs a small fleet its gain

**Open. Found by** an independent test of the seal, on real nodes. It is a regression of 56d5ea7. One of four sites died at a fifth of the training.
The fleet kept averages of 75.2, 77.7 and 39.0, and said why, where 105ad6b sealed 80.9, 80.9 and 54.3.

**Cause.** Each class's recall is [doubted by one row](bug-early-death-costs-a-skewed-fleet-its-gain.md). With a few judging rows in each of many classes, those add up. Only unlucky falls count, too.

**Tried.** Eight such rows over all classes together. The first fleet then sealed 81.6, and the second still kept its average. It also weakens the guard between 9 and 64 classes, so it was not kept.
Undoing the guard would bring back [a loss of 21 points that is reported as a gain](bug-early-death-of-a-site-with-its-own-class.md), which is worse.

**Test.** `test_an_early_leaver_loses_nothing_of_a_hundred_classes_whose_recall_has_not_fallen`, which is expected to fail.
