# Bug 152: the parent shipped over a far better model

**Found by** independent tests of 0.14.0, on real nodes.

**How it showed.** April had two weeks of frost and ended mild. The seal kept March's model, which was off by 8.2 °C in a frost where April's was off by 0.5, and `verify` passed it.
In another run the only site with a new fault rebooted as the passes ended. The others sealed the parent within a second, with a recall of 0 for 75.

**Cause.** A loss of one standard error on held-out rows decided alone, however small it was: here 0.52 °C against 0.51. The escapes from that knew only classes.
The parent had a function of its own, which knew nothing of silent sites. And a site that had finished the passes never counted as missing, which is right only for the model that it trained.

**Fix.** [One ranking](one-ranking.md) for both comparisons, in which evidence counts by its size. `parents_verdict` weighs every silent site, and keeps the seal open for one that alone has a class.
The verdict on the correction waits for such a site too before it falls back to the average.

**Cost.** `verify` now fails where two sets of rows favour different models by over 2 points each. A parent that is less than 2 points ahead is no longer kept if a site is silent. The seal may wait until the deadline for the only site with some class.

**Tests.** `tests/merge/test_ranking.py` runs each case against the average and against the parent.
