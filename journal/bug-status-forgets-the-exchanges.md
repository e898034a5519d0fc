# A restart after the cutoff set a site's exchanges to 0

**Found by** an independent test that restarted a fleet in the merge.

**How it showed.** The summary said "Exchanges 0 of 64" for a run that had made them all.

**Cause.** The checkpoint of the cutoff holds only weights. A trainer that starts from it reports no exchanges, loss or drift, and the daemon took that for news.

**Fix.** Unless the trainer is training, the daemon keeps each figure of training that a report lacks.

**Test.** `test_a_trainer_that_starts_after_the_cutoff_leaves_the_figures_of_training`.

**Cost.** None.
