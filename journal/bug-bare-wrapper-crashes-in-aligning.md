# An optimizer that never calls `Optimizer.__init__` crashed every trainer in aligning

**Found by** an independent test of task files and own loops, on four real nodes.

**How it showed.** With a wrapper like Accelerate's, all sites trained and then failed with an `AttributeError` at every start. `skerry local` gave up with no site finished.

**Causes.** There were three.

- The trial for clamps read the optimizer's hooks, which only that constructor makes.
- Only the supervisor started the three minutes after which a failing trainer is no longer waited for. An own loop has none, so one that raised was waited for as if it were starting.
- A rehearsal gave up after the time planned for aligning, although the fleet waits at least ten minutes for trainers.

**Fixes.** Since 5a6ecaa only the hooks of torch's own optimizers are read: the task then ends at an R² of 96.3, and the loop at 96.5. A failure that a trainer reports starts the three minutes too.
A rehearsal waits ten minutes longer while a quorum is aligning or sealing.

**Tests.** `test_a_clamp_around_another_optimizers_step_is_applied_and_nothing_else_changes`, `test_a_trainer_is_lost_once_it_has_left_hung_or_stayed_away` and
`test_a_rehearsal_is_not_given_up_while_the_fleet_waits_for_trainers`.

**Cost.** A rehearsal that is truly stuck in aligning ends ten minutes later.
