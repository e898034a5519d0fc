# Bug 9: own loops went wrong in silence

**Found by** writing loops as a new user would, at edf8ae2.

**How it showed.** Chained schedulers never lowered the rate, and a wrapped optimizer moved a third as far as it should. With a closure, or with validation by `run.steps`, the passes got few batches or none. Clamped weights shipped negative.

**Cause.** Each loop broke another guess about what a step is. [A user's own loop](own-loops.md#what-was-wrong) lists them.

**Fix.** `join` takes a loss, and then runs the passes itself. Other loops are followed through PyTorch's public hooks. Schedulers are undone together, and constraints are applied wherever gradients are taken.

**Cost.** Without `loss`, a Python call for each operation in the passes.

**Tests.** `test_a_schedule_with_an_end_is_stretched_over_the_run`, `test_optimizers_of_ones_own_give_gradients_and_leave_the_weights` and `test_gradients_are_taken_at_constrained_weights`.

**What remains.**

- [A constraint that acts rarely](bug-rare-constraints.md) does not hold. `test_a_clamp_that_runs_rarely_holds_too` is expected to fail.
- A `state_dict()` that is copied inside `join` holds standardised weights. The manual says so. No fix is recorded, and it has no test.
- A GAN's critic that is neither in the model nor in `extra` [goes unnoticed](new-user-models.md#a-gan). No fix is recorded, and it has no test.
- A sampler that balances classes cost 3 points, since aligning balanced them again. No later run of that case is recorded.
