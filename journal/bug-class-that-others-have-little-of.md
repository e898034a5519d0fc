# The seal shipped the loss of classes that the other sites had little of

**Found by** an independent test of the seal, on real nodes. 105ad6b had it too.

**How it showed.** Two classes were each a third of one site's rows, and 1.2% of four other sites'. That site died at a fifth of the training. On evenly mixed rows the average scored 82.6, and the final model 75.3.

**Cause.** It had seven times the others' rows of those classes, and they counted only from nine times on.

**Fix.** The seal goes by [the judges' recall of those classes](bug-early-death-costs-a-skewed-fleet-its-gain.md). The case keeps its average of 83.1, and says why.

**What remains.** The judges had 17 rows of the two classes. In 5% to 8% of 500 other draws, their rows hid the fall. On the fleet's own mix of classes, that loss is 2 points.

**Test.** `test_the_judges_own_rows_show_whether_an_early_leavers_class_is_kept`.
