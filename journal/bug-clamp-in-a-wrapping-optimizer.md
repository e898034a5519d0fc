# A task's clamp was lost if its optimizer wrapped another

**Found by** an independent test of task files, on four real nodes.

**How it showed.** The average had no negative weight in the clamped layer, and the final model had 589 of 2,304. The same went for a clamp in a function that replaced `optimizer.step`.

**Cause.** A wrapper was never stepped at a rate of 0, since only one optimizer's state could be put back. And torch's own optimizers were told by their class.

**Fix.** A wrapper steps like any other. The states of all that it wraps are put back, and so are the tensors and schedulers that any of them holds. A step that was replaced counts as a hook does.
A trial is repeated up to three times, since one step in five of Lookahead also pulls the weights.

**Test.** `test_a_clamp_around_another_optimizers_step_is_applied_and_nothing_else_changes`.

**Cost.** A wrapper takes three to nine idle steps at each trial. A clamp is unseen in an optimizer that needs a closure, but a task's is never given one, and cannot train.

**Short periods.** With a pull in every second or third step, no three steps in a row were free of it, and the clamp was lost. Further trials now compare steps that are two and three apart
(`test_a_clamp_is_applied_in_an_optimizer_that_pulls_the_weights_in_every_second_step`, for periods of 2 to 8 in every phase). They run only if the first three fail, so such an optimizer takes up to 33 idle steps.
Putting the optimizer's state back before each step would need fewer, but then a rare return to stored weights would repeat exactly, and pass for a constraint.

**Still open.** A pull in every step, such as a decay that ignores the rate, leaves no step that shows the clamp alone: `test_a_clamp_is_applied_in_an_optimizer_that_pulls_the_weights_in_every_step`.
