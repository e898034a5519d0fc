# A group that was added in mid-run got each step of its scheduler three times

**Found by** an independent test of loops and adapters, on four real nodes. Under `BaseFinetuning` and `MultiStepLR` the body's rate fell by gamma cubed: 57 for 85 without aligning.

**Cause.** The groups were listed once, so the loop's steps were never undone for a later one.

**Fix.** They are listed at each batch. In the update that adds it, a group stays as the loop left it, since nothing shows whether it came before or after the step.

**Test.** `test_a_group_that_is_added_moves_once_an_update_like_the_others`.
