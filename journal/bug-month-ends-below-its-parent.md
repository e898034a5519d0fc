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

**Tried second, and undone** (the commit "Try going back to the parent only where no site's rows surprise it"). Withheld rows cannot show that nothing is new. So each site tried the parent on all rows that trained,
and objected if any class's loss was 3 standard errors above what the parent's own chances expect. The closing went back only if every site consented.

That does guard a new fault. With 3 to 6 rows of one among 400 to 600, a site was 27 or more standard errors out, and with none at most 2.2. But a new pattern of an old class passed if the parent missed up to 6 of its rows.
And it seldom helped. Four simulated sites with 400 rows each:

| The parent | Without it, by seed | With it |
| --- | --- | --- |
| 95.7 | 94.4, 93.7, 94.5, 93.8 | 95.7, 93.7, 94.5, 93.6 |
| 92.6 | 91.9, 92.5, 92.8 | 92.6, 92.6, 92.8 |
| 88.2 | 91.4, 91.6, 91.6 | The same |

Such a fleet withholds too few rows to see 2 points. Of the three misses in the first line, the rows that steer preferred the average in one, and the seal kept the average in two. The test below passed, but only by its seed.
Loops, quantities and whole passes were not covered either.

**Tried third: staying near the parent in training.** One seed of the same fleet. In the last column one site has about 17 rows of a new class:

| | Nothing new, from 95.7 | New healthy patterns, from 89.1 | A new class, from 72.4 |
| --- | --- | --- | --- |
| **Shipped** | 94.4 | 94.2 | 77.2 |
| A third of the rate | 95.0 | 94.4 | 73.1 |
| A tenth | 95.5 | 92.9 | 72.0 |
| Each step pulls a tenth of the way back | 95.7 | 92.9 | 72.1 |

Learning a few rows by heart and learning a fault from a few rows are the same thing to an optimizer.

In runs of 1,024 steps, [a lower rate or a weak pull](bug-warm-month-forgets-the-cold.md) won back 1 to 3 points of 4, and cost other months 2.5.

**Left to try.** Where every site consents, the parent could be what the seal keeps when in doubt. Then that guess would choose the model alone, and would cost the parent of 88.2 its gain if it consented there.

**Test:** `test_a_month_with_few_rows_and_nothing_new_does_not_end_below_its_parent`, which is expected to fail.
