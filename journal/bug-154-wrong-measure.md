# Bug 154: the seal went by the wrong measure

**Found by** independent tests of 0.14.0, in rehearsals.

**How it showed.** Beside a second head for a variance, the seal shipped an R² of 12 where the average had 62. With `metric = "pinball"`, it shipped the average at 0.193 and threw away a model at 0.037.

**Cause.** Where the last layers had uneven scales, the task's loss stood in for R², which is right only for a sum of squared errors. And any metric whose name missed nine patterns was taken to be better when higher.
The parent had the opposite fault: it was compared by its errors even when the headline was the loss.

**Fix.** A clear difference in quantities is now judged by the headline's own pairs of errors, target by target. The loss only breaks ties, and sites send the parent's pairs of losses too.
A new plan is refused unless `better` is stated or the metric has one of a few usual names. A run that has begun keeps its plan.

**Cost.** A fleet file with such a metric needs one more line. The seal's sums grow by up to 40 bytes for each set of rows.

**Tests.** `test_the_headline_decides_whatever_the_loss_or_the_errors_say`, and `tests/planning/test_metric.py`.
