# A factor on a loop's loss is taken for another unit

**Found by** an independent test of the fix of [bug 159](bug-159-loss-scaled-as-a-square.md), which caused it. It is open.

**How it shows.** A loop with a `GradScaler`, on targets with a spread of 0.01, is refused for a loss "of another size". It scored an R² of 99.4 before. So is `run.loss(batch) / 32` at a spread of 200.

**Cause.** The check compares the lengths of two gradients. A constant factor in the direction of the targets' spread looks just like a loss that divides by that spread, which must be refused.

**Why the check stays.** Without it such a loop trains a weak model, and nothing says so. The refusal comes in the first steps, and its remedy works.

**Next.** A loop that calls `run.loss` has stated its loss, so its size need not be checked. That is not tried yet.

**Test.** `test_a_factor_on_the_tasks_own_loss_is_not_taken_for_another_unit`, a strict xfail.
