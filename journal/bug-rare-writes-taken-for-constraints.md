# A copy into the weights was taken for a rare constraint

**Found by** an independent test of [the try at rare constraints](bug-rare-constraints.md), 5a6ecaa, which caused it.

**How it showed.** A loop with batches of 0.5 s copied its moving average into the model once, at 85% of the run. All sites then stood at their last pass until `skerry local` gave up. At ea43cdd the merge took 81 s.
And in a unit test, a loop that reloaded its best weights every 150 batches put those in place of the corrected ones.

**Cause.** A tensor's only write was guessed to be the first of a period of 1,024 batches. And a reload gives the same weights twice, as a constraint does.

**Fix.** Asking for two writes mended the first case (cb9d703), but not the second. So rare writes are no longer watched or waited for.

**Tests.** `test_a_single_write_to_the_weights_is_not_waited_for_again` and `test_a_loop_that_goes_back_to_its_best_weights_does_not_undo_the_correction`.

**Cost.** A constraint that acts less than once in 16 batches is missed, as at ea43cdd.
