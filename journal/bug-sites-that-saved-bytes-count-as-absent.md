# Sites that had saved their bytes were taken to have missed the last passes

**Found by** `test_a_run_stopped_in_the_merge_keeps_what_was_decided[0.3.0]`, which failed in 2 of 12 runs on a quiet machine.

**How it showed.** `verify` failed the final model: "it is only the average, and no score shows that aligning was of no use: sites ran out of bytes for it".
All five sites had scored the candidate.

**A wrong guess.** The message pointed at the budget, and the first notes blamed it. But every run of this test is short of bytes, also those that pass:
0.3.0 aligned before the commit, so four sites had spent most of their allowance, and the fleet makes 91 passes of 289. Their average already scores 97, so it is a
matter of chance whether the correction ships, and either answer is right.

**Cause.** The two poorest sites begin by saving their bytes. Such a site gathers its gradients and sends them in every eighth pass. After about 16 passes both could pay for the rest,
and added to every pass again. The closing then went back to its best pass, which in both failed runs was the 18th.

The seal asks which sites took part in half of the 16 passes before that one. A site that is still saving counted, but one that had just stopped saving counted only by its few addends.
So two sites of five seemed to have missed the passes. That is over a third of the weight, and the seal declared the candidate unjudged.
The same happened to a site whose link had just stopped being slow. Had the correction shipped, `cut_short` would have blamed absent sites where there were none.

**Fix.** The log keeps who was present in each of the last passes: its adders, and the slow sites that were gathering gradients since an earlier addend.

| Option | |
| --- | --- |
| Count every pass in which a site was listed as slow | A site that is still fetching the weights is listed so too, and takes no gradients. One late addend would make it a finisher |
| Count those only in an unbroken line from one of its addends (chosen) | An absence breaks the line. No message or stored round changes |

**After.** 30 runs of 30 passed. Six of them went back to the 18th pass with the same loss as the failed runs, and kept their average.

**Test.** `test_sites_that_gathered_their_gradients_stay_finishers_when_they_add_to_every_pass_again`, which fails without the fix.
