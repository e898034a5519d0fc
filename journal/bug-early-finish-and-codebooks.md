# An early `finish` skips the holding of codebooks

Found by reading the code. Sites hold such buffers only in the last part of the planned run, so a run that is ended early averages them.
[That cost](buffers.md) a codebook that churns 0.67 against 0.032 at 16 sites.

**The try that failed.** `finish` set its cutoff late enough for one site's buffers to reach all, about 17 rounds of gossip, and sites held them from the order on.
They then did end with one codebook. But the model was worse in all four pairs of runs, with four real nodes, the `churn` model, no aligning, and the order a third of the way in or a little later:

| Squared error | | | | |
| --- | --- | --- | --- | --- |
| Averaged, as now | 0.012 | 0.012 | 0.012 | 0.020 |
| Held after the order | 0.106 | 0.064 | 0.028 | 0.083 |

So it was taken out. The likely cause is that the weights get too few steps to adapt to the copied book, at a rate that has not fallen. Untried: squeezing
the whole last 15%, with its falling rate, in after the order. That would delay `finish` by hours in a long run.

**Now refused** (4a13253). `finish` names the buffer and asks for `--anyway`, so nobody gets the average of codebooks unasked. A buffer that only a loop changes is unknown to the plan, and is not named.
The expected failure gave way to `test_a_run_is_not_finished_early_before_its_sites_agree_on_a_buffer`.
