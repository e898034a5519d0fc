# An idle site took kilowatts for flags, and alone decided the seal

**Found by** an independent check of clients' records.

**How it showed.** One site's targets were all 0, and it had not heard the fleet's vote on the loss: gossip was off, or its disk was lost. The fleet shipped R² 32 for 98, and reported a score of 100.

**Cause.** Targets that never vary were taken for flags. Adding sums of two kinds kept the first in silence, with the weight of both.

**Fix.** Each kind is summed apart, in any order. The kind that counts has targets that vary, and then the most weight. A site that cannot know sends sums for both.
One that is sure of another kind is named, and is no judge. Without gossip, `doctor` refuses such a site and names the line to add.

Not built: the votes in the contributions' records, which would tell the passes too.

**Tests.** `test_idle_sites_whose_targets_look_like_flags_judge_a_regression_with_the_others`, and the test after it.

**Still open.** Such a site trains and takes its passes by cross-entropy. Without gossip that cost the average 25 points, which the passes mended.
