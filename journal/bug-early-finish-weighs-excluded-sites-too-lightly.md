# After an early `finish`, the seal weighed an excluded site too lightly

**Found by** an independent test of the core, on real nodes.

**How it showed.** One site of five alone had two of six classes. The run was finished at a fifth of its training, and that site died just before. The seal shipped a model that scored 57.3,
from an average of 82.2, and reported a gain.

**Cause.** An excluded site counts with the square of the share of training for which it gossiped. That was a share of the planned training, so here it counted for 4% of its rows.

**Fix.** The seal divides by the share that took place, which it knows from the cutoff. Checkpoints no longer round these weights to whole rows, which an early finish would have made zero.

A salvage does not know the stuck run's cutoff. So each checkpoint says how much of the planned time had passed, and a salvage divides by that.

**Cost.** In a salvage, a site with an old checkpoint weighs the peers that it had just met in full, so the average may be kept more often.

**What remains.** Checkpoints of 0.5.0 do not say how much time had passed, and count as trained to the end.

**Test.** `test_after_an_early_finish_an_excluded_site_counts_by_the_training_that_took_place`, and `test_the_weights_of_peers_follow_them_into_a_salvage_and_a_spare_gets_none`.
