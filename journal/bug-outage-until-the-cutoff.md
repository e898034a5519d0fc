# After an outage that lasts until the cutoff, the seal weighs a lost site too lightly

**Found by** an independent test of the merge, on real nodes, at 7509afa.

**How it shows.** All five sites stop at a tenth of the training time, and four return at the cutoff. The fifth alone has two classes. The average scores 80.6 and the final model 57.8, with a reported gain.

**Cause.** An excluded site counts by the square of the share of the *planned* training for which it gossiped. That is corrected after `finish` and in a salvage, but not here.

The same test showed the opposite in a salvage, since 19dcbde: a site that stopped at a fifth of the training gave a gone one full weight, and a gain of 2 points was dropped. Each site had divided by its own clock.

**Fix.** The clock is no longer used. Gossip already keeps a model's *age*, the share of the training that has gone into it. A checkpoint notes each peer's rows and the age at their last exchange, and its own age.
Judges pool those, and an excluded site counts by its age over the fleet's, squared, and never with more than its rows. The fleet's age is the median by weight.
The largest age would fail if one site trained on alone, and the mean would count a site that left early for more than it should.
This also covers an outage that ends before the cutoff. On real nodes the first case now keeps its average of 80.0, and says why.

**Cost.** An assessment has about 20 bytes for each absent site, where it had 6. Checkpoints of 0.6.0 and earlier have no ages, so gossip from before an upgrade counts by the clock.

**Tests.** `test_after_an_outage_until_the_cutoff_an_excluded_site_counts_by_the_training_that_took_place`, `test_a_site_that_left_early_costs_no_gain_although_a_judge_stopped_with_it` and `tests/trainer/test_peers_met.py`.
