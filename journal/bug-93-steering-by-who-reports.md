# The steering took a change in who reports for too high a rate

**Found by** an independent test of whole passes on real nodes.

**How it showed.** Eight sites of 64 came back from an outage, and the fleet shipped 36 for 91. With no fault, one noisy site in cells of 4 gave an R² of 66 for 98.
The passes had gone back to the average, and on at 15% of the rate, up to 38 times.

**Cause.** A retreat followed if a fading mean of the trained loss rose over its lowest. That mean was of whoever had lately reported, so it compared other rows with each other.
Four more places had the same mistake:

- The check against the average was paired, but faded too. When a site that had gained much left, only what the others had given up for it remained. One wild site of four could trip it by itself.
- A site that came back reported what it had seen before a retreat, and brought a second.
- The decay took a latecomer's harder withheld rows for overfitting.
- The rate followed how even the members of the last few visits were.

**Fix.**

- The rule of the rising trained loss is deleted.
- The baton has a byte for each site: how far its loss is over 1.5 times the average's on the same rows, times its share. An absent site's byte stands. A retreat needs a sum over 0, and more than a quarter of the sites over their bar, and more than one.
- A reading names its visit, and counts only in its own attempt. That replaces a wait of 1.3 laps.
- A site that returns is compared with the model that it came back to, for as many visits as it missed, if that is worse than the average.
- Where rare classes are drawn more often, withheld rows say nothing, so only the deleted rule guarded a good start. A member now scores the view and the average on the same 128 drawn rows.
- Only sites that were heard early set the decay. Evenness is surveyed once, at each site's first visit.

Sketched turns compare each site's own rows at two models. Their sums are of the present cell, but decide only how wide turns are and when to stop, and are unchanged.

**Options that lost,** by reasoning and not by a run. A vote of sites fails where most have only healthy rows, which any better model scores a little worse. Each site's own lowest loss as its bar is biased low by the noise of a few rows.
Summing changes in place of a table drifts with each restart and repeated reading.

| One run each | Before | After |
| --- | --- | --- |
| Real nodes: one of 8 returns | 42 to 64 | 90.5 |
| Real nodes: one site of 8 has a class of its own | 96.0 to 96.8 | 98.6 |
| Simulated: 8 of 64 return. The twin scores 96.3 | 39.9 | **92.8** |
| A parent of 98.8 and nothing new, at 48 simulated sites of 150 rows | 98.2 | 98.2 |
| A parent of 89.0 that lacks 4 classes of 40 | 96.5 | 96.6 |
| The same two as pretrained weights, with no `init_from` | 98.3, 91.7 | 98.4, 92.5 |

In the last three rows both rules retreated equally often.

**Tests.** `tests/merge/whole/test_who_reports.py`, of whose 38 cases 19 failed before, and `tests/passes/whole/test_outages.py`.
`test_a_rate_that_harms_a_good_start_is_undone_and_lowered` gave its "good start" a loss of 30 as the average, and of 0.2 as the first view, although those are the same weights. Both are now 0.2.

**Cost.** A byte for each site in the baton until 60% of the passes, a second from a parent until 25%, and a bit throughout. Under balanced accuracy, two forward passes of 128 rows in each visit.
A rate that first gains much and then loses part of it, but stays under 1.5 times the average's loss, is no longer lowered.

**What that left.** The others went on while sites were away, and used up passes: 3.4 points in the outage above, and up to 23. [The passes now wait](holding-the-passes.md).
