# A loop that added a group to its optimizer could never resume

**Found by** an independent test of own loops, at 3b4e7ea.

**How it showed.** A loop unfroze its backbone with `add_param_group`. After one kill, every start died with "The optimizer does not fit this site's
checkpoint". A rollback past that step raised the same.

**Cause.** The optimizer's state is restored in `join`, before the loop can have added the group.

**Fix.** A checkpoint names each group's weights, and missing groups are added before the state is loaded. The loop may add such a group again, which then does
nothing. Groups that are newer than a checkpoint start afresh in a rollback. Optimizers in `extra` are treated alike.

**Tests.** `test_a_loop_that_adds_a_group_to_its_optimizer_resumes_exactly`, `test_a_rollback_may_pass_the_step_at_which_a_group_was_added`.

**Cost.** One more key in a checkpoint. An older checkpoint opens as before. A late group of weights from outside the model is still refused on resuming.
