# A site that was a little late never got the model

**Found by** an independent test of the operator's tools. 0.11.0 does the same.

**How it showed.** Readings were raw, and two trainers of four were ready at 14% of the training time. They fetched until the cutoff and were excluded. The average scored 48.6, against 93.2 when they were ready later, at 32%.

**Cause.** With fewer than three profiles, a site adopts the fleet's scales once a quarter of the run has gone. It learned the run's progress only from its steps, and a site that lacks the model takes none. So it kept other scales than its peers, and threw away each part that they sent.

**Fix.** A site that waits for the model tells its scales the time. Its own measuring begins with its first step, or its profile would come from one batch.

**Tests.** `test_its_scales_follow_the_clock`, and `test_a_site_that_waits_for_the_model_since_the_first_quarter_gets_it_from_so_few_and_trains`. The tests' own fleet had resumed every site in each round, which hid the bug.

**Cost.** None. Such a site still waits until the first quarter has gone, as its two peers do before they mix.
