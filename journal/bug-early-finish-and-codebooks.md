# An early `finish` skips the holding of codebooks

**Open.** Found by reading the code. Sites hold such buffers only in the last part of the planned run, so a run that is ended early averages them.
[That cost](buffers.md) a codebook that churns 0.67 against 0.032 at 16 sites.

**The try that failed.** `finish` set its cutoff late enough for one site's buffers to reach all, about 17 rounds of gossip, and sites held them from the order on.
They then did end with one codebook. But the model was worse in all four pairs of runs, with four real nodes, the `churn` model, no aligning, and the order a third of the way in or a little later:

| Squared error | | | | |
| --- | --- | --- | --- | --- |
| Averaged, as now | 0.012 | 0.012 | 0.012 | 0.020 |
| Held after the order | 0.106 | 0.064 | 0.028 | 0.083 |

So it was taken out. The likely cause is that the weights get too few steps to adapt to the copied book, at a rate that has not fallen. Untried: squeezing
the whole last 15%, with its falling rate, in after the order. That would delay `finish` by hours in a long run.

**Test.** `test_a_run_that_is_finished_early_ends_with_one_sites_codebook_too`, expected to fail.
