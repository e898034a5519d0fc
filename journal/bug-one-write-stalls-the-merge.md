# One late write to the weights stalled the merge for up to 1,024 batches

**Found by** an independent test of [the fix for rare constraints](bug-rare-constraints.md), 5a6ecaa, which caused it.

**How it showed.** A loop with batches of 0.5 s copied its moving average into the model once, at 85% of the run. All sites then stood at their last pass until `skerry local` gave up. At ea43cdd the merge took 81 s.

**Cause.** A tensor's only write was guessed to be the first of a period of 1,024 batches, and the next was waited for at each hand-over and score.

**Fix.** The guess is gone. Only two writes make a period.

**Test.** `test_a_single_write_to_the_weights_is_not_waited_for_again`.

**Cost.** A rare clamp that changed a tensor only once in training is missed, as at ea43cdd.
