# A restart during an outage let readings that nobody had judged into the average

**Found by** an independent test of the core, on 105ad6b. One site of five logged W for kW, was cut off throughout training, and was restarted once.
It contributed at full weight: the average scored 49 and the final model 88.7, where both score 92.4 without the restart.

**Cause.** Only the checkpoint at the cutoff said that a site had never compared its readings. A trainer that is restarted without a quorum, or has failed, writes none,
so an earlier checkpoint was contributed.

**Fix.** Every checkpoint says so, in the optional `doubted` of its label, and the daemon contributes none that does. The case now scores 92.2.
An independent test found that such a site still shaped a salvage's correction. So no site takes part in the passes that the average's manifest excludes for its readings.

**Cost.** A site with raw readings whose trainer fails for good before it has met a peer is excluded. Checkpoints of 0.6.0 and earlier lack the mark.

**Test.** `test_no_checkpoint_contributes_raw_readings_that_nobody_has_judged` and `test_a_site_that_was_excluded_for_its_readings_stays_out_though_it_has_trained`.
