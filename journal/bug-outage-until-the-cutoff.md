# After an outage that lasts until the cutoff, the seal weighs a lost site too lightly

**Found by** an independent test of the merge, on real nodes, at 7509afa.

**How it shows.** All five sites stop at a tenth of the training time, and four return at the cutoff. The fifth alone has two classes. The average scores 80.6 and the final model 57.8, with a reported gain.

**Cause.** An excluded site counts by the square of the share of the *planned* training for which it gossiped. That is corrected after `finish` and in a salvage, but not here.

**Open, and no fix was tried.** The share could be taken of the latest round in which any judge met a peer. It must be the fleet's latest, or a judge that stopped early would overrate whom it met.

The same test showed that for a salvage, since 19dcbde: a site that stopped at a fifth of the training gave a gone one full weight, and a gain of 2 points was dropped. That has no test.

**Test.** `test_after_an_outage_until_the_cutoff_an_excluded_site_counts_by_the_training_that_took_place` is expected to fail.
