# A substitute keeper pulled a piece to restore it while it was pulling it to add it

**How it showed.** With a keeper dead and the merge waiting, a mate sent 3.911 copies of a 12.1-bit contribution, where
the limit is 3.9. Before `a765a9e` it sent 3.829. That commit made a `Record` one byte longer, which moved the story's
timing by 13 ms and so changed which pulls were under way together.

**The cause.** A copy has two fetchers, one for the sum and one for keeping, and neither knew of the other's pulls.

**The fix.** The keeping fetcher leaves a piece that it is only restoring to the sum's fetcher, while that is pulling it
from a source that has not kept it waiting. The sum never waits for a restoring pull, which ranks lower.

| Seed | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| The busiest mate's copies, before | 3.911 | 3.850 | 3.844 | 3.899 | 3.851 | 3.888 | 3.846 | 3.921 |
| After | 3.889 | 3.850 | 3.823 | 3.899 | 3.835 | 3.878 | 3.824 | 3.883 |

The fleet's bytes for storing and adding fell at every seed, by 0.02 to 0.08 contributions. That is less than the spread
between seeds, so the limit is still close.

**What remains.** A site that cannot reach what its share needs says that it is slow, and here they all do within seconds.
Peers then cancel their pulls from it and ask again, often of a site that is about to say the same. Letting those pulls
finish was not tried: the same rule frees a site from a link that crawls. At the default precision a mate still sends
3.95 copies.
