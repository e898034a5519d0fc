# After an early `finish`, the seal weighed an excluded site too lightly

**Found by** an independent test of the core, on real nodes.

**How it showed.** One site of five alone had two of six classes. The run was finished at a fifth of its training, and that site died just before. The seal shipped a model that scored 57.3,
from an average of 82.2, and reported a gain.

**Cause.** An excluded site counts with the square of the share of training for which it gossiped. That was a share of the planned training, so here it counted for 4% of its rows.

**Fix.** The seal divides by the share that took place, which it knows from the cutoff. Checkpoints no longer round these weights to whole rows, which an early finish would have made zero.

**What remains.** A salvage of a run that was finished early does not know that run's cutoff, and weighs such a site as before.

**Test.** `test_after_an_early_finish_an_excluded_site_counts_by_the_training_that_took_place`.
