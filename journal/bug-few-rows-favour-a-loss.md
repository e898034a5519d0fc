# A fleet of 622 rows sealed a loss of 2 points by chance

**Found by** the audit's `killed-in-training`, seed 7301. **Open.**

**How it shows.** Four sites sealed 72.2 over an average of 74.2, and reported a gain from 74.3 to 83.7. The twin fleet had the same average, made other passes, and sealed none.
In an earlier run it was the twin that lost, so the kills play no part.

**Cause.** Chance. The rows are drawn independently, so they have no twins. Nor had the judging rows trained: the final model misses 12 of those 74, and 8 of the other 548.
The two models are right on different rows, 18% of all. Of the judging rows the candidate won 11 and lost 4, which is 1.8 standard errors. Of draws of 74 fresh rows, 2% favour it as much, and 10% would ship it.

**Tried.** Higher bars, on 100,000 draws of 74 rows each. A cell has the percentage that ship. The first row is this run's pair of models, which differ by 1.2 points on 100,000 rows. The others are linear models.

| True gain, in points | 16 / √rows, as today | 24 / √rows | 3, the most | 4 | Errors plus loss in full, by 30 / √rows |
| --- | --- | --- | --- | --- | --- |
| -1.2 | 10.4 | 1.9 | 1.0 | 0.0 | 1.0 |
| -2.1 | 7.7 | 1.4 | 0.7 | 0.0 | 0.7 |
| 5.0 | 58.6 | 23.2 | 15.9 | 1.4 | 33.7 |
| 9.8 | 90.8 | 63.7 | 53.1 | 12.0 | 81.1 |

None was kept. This run's evidence was 2.8, and a bar of 3 throws away half of the gains of 10 points. The last rule trades better on these pairs, but still doubles the refusals of such gains, and
[one wild reading disarms it](proving-a-gain.md). A model that truly gains gives the same 11 to 4, so no rule on these rows avoids both errors. More judging rows would help, and would be taken from the 523 that train.

**Test,** expected to fail: `test_judging.py::test_a_fleet_of_622_rows_does_not_ship_a_loss_of_two_points`.
