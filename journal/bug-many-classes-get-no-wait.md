# With over 256 classes the passes did not wait for a site that alone had a quarter of them

**Found by** an independent test of the core.

**How it showed.** Four sites had 65 classes each, and one was down for 35 s of the passes. The final model scored 71.6, with 0 on that site's classes, and `verify` passed. With 64 classes each it scored 95.4.

**Cause.** A record with classes beyond the 256th has only 64 folded shares and its main classes. The passes took the estimate that spreads the rest evenly for a fact. One such site then seemed to have a part of every class, so no site had any of its own.

**Fix.** Only the classes that a record names count, and up to 4,096 are told apart. What it does not name may be the site's own: 2% of the weight in such sites is worth the spare time, and a tenth is awaited until the deadline. That decides only how long a wait is.

**A first try** (93746cdf) let that doubt also decide whose slow link sets the pace. An independent test showed one slow site among four alike holding a run of 66 s for over 266. Pace, rate and loss now go by the estimate, as before.

**Not chosen.** Waiting until the deadline from 2% of the weight, which is the true worst case: every large run with many classes and ordinary deaths would be late. Recording each class takes half a byte a class for each site, in every manifest. A fixed sample of the classes would fit, and was not tried.

**Tests.** `test_a_site_with_a_quarter_of_the_classes_is_awaited_however_many_they_are` and the two after it. Of their 25 cases, 18 fail without the fix. On real nodes the first case now scores 94.8.

**Cost.** With over 256 classes, the death of sites with a tenth of the weight makes the run late by the remaining passes, even if all sites have the same classes. `finish` excuses them.

**Left.** Lighter sites with many rare classes of their own get only the spare time. A slow site with such classes sets no pace.
