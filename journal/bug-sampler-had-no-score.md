# A loop with a weighted sampler had no withheld score

**Cause.** Its judging rows came as often as the sampler drew them. Ten rows of rare classes then made up two thirds of a site's sums, which counts as under `least_rows`.

**Fix.** Each judging row counts once, if the sampler draws it within 8 epochs. Rows that steer keep the sampler's mix, since the passes lower that loss.

**Test.** `test_a_loop_of_4000_rows_has_a_withheld_score_with_or_without_a_weighted_sampler`.

**Cost.** The score is on the site's own mix of classes, as a task's is. A loop that wants balanced accuracy says so by `training.metric`.
