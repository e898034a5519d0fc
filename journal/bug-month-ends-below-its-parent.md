# A month with nothing new ends below its parent

**Found by** [a trial of whole passes](passes-from-a-parent.md), at 0.4 points. A good parent and few rows lose far more.

**Cause.** Training fits the few rows, and the passes start from that. The seal chooses between them and the average, and never the parent.

**Tried** (5c84b0a4), **and undone.** In the closing's first pass, sites added the parent's loss on the rows that steer. If it was the lower one, the parent became the best so far, and a pass had to beat it.
One simulated run each, with 600 rows a site:

| | The parent | The average | The final model | With that change |
| --- | --- | --- | --- | --- |
| 4 sites, sketched passes | 96.2 | 92.7 | 92.7 | 96.2 |
| 8 sites, whole passes, which it did not cover | 96.2 | 94.4 | 94.4 | 94.4 |

An independent test then gave one site a new fault that the steering rows missed: 10 rows of 250, or one spell of 100 in 1,000. The average found 92 to 97% of it, and the shipped parent none.
The seal's rows missed it too, so `verify` passed. That is worse than the bug, which the scores show, and for which the user has the parent's file.

**Left to try.** Withheld rows cannot show that nothing is new. Each site would have to try the parent on all of its rows, and object to more or surer mistakes than the parent itself expects. A loop shows no single row's loss.

**Test:** `test_a_month_with_few_rows_and_nothing_new_does_not_end_below_its_parent`, which is expected to fail.
