# A task's clamp was lost if its optimizer wrapped another

**Found by** an independent test of task files, on four real nodes.

**How it showed.** The average had no negative weight in the clamped layer, and the final model had 589 of 2,304. The same went for a clamp in a function that replaced `optimizer.step`.

**Cause.** A wrapper was never stepped at a rate of 0, since only one optimizer's state could be put back. And torch's own optimizers were told by their class.

**Fix.** A wrapper steps like any other. The states of all that it wraps are put back, and so are the tensors and schedulers that any of them holds. A step that was replaced counts as a hook does.
A trial is repeated up to three times, since one step in five of Lookahead also pulls the weights.

**Test.** `test_a_clamp_around_another_optimizers_step_is_applied_and_nothing_else_changes`.

**Cost.** A wrapper takes three to nine idle steps at each trial. A clamp is still unseen in an optimizer that pulls the weights in every third step or more often:
`test_a_clamp_is_applied_in_an_optimizer_that_pulls_the_weights_in_every_second_step`. So is one in an optimizer that needs a closure, but a task's is never given one, and cannot train.
