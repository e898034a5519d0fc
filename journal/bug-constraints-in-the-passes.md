# Three kinds of clamp were lost in the final model

**Found by** an independent test of own loops, at 7f465b1.

| The clamp | The final model | Cause | Fix |
| --- | --- | --- | --- |
| Was never reached in training, in a loop that gives `loss` | 54 weights past 0.5, up to 0.92 | Only a constraint that had moved a weight was applied | Every running loop is tried at each hand-over and before each score |
| Ran after every second step | 23% of two layers negative | A change had to show in two steps in a row | It must show twice in two of the loop's own periods, which are measured |
| Was inside the optimizer's `step` | 33% negative | Hidden gradients made it skip its projection too | `trainer/projections.py` steps it at a rate of 0 with gradients of 0 |

An optimizer that averages its iterates also moves at a rate of 0. So a change counts only if it repeats and leaves its own result alone.

**Still unseen:** a period of [over 16 batches](bug-rare-constraints.md), or of over 4 if training never reached the bound; a loop that left early before any
weight reached it; and a projection in an optimizer that needs a closure. No number of tried batches can show that a loop will never act, and each costs a
forward and a backward pass. Between its rare clamps, such a loop's own weights break the bound too.

**A task's constraints** were not applied at all: a head that its optimizer clamped at 0 shipped with -0.30. Its optimizer is now tried like a loop's, also one of
torch's with a hook on its step, and its loss is called twice before each hand-over, in case that clamps (`tests/trainer/test_task_constraints.py`). An optimizer that has
never projected is tried in passes 1, 2, 4 and so on. On a layer that is standardised, a task's bound holds for the standardised weights.

**Test.** `tests/trainer/test_loop_habits.py`.

**Cost.** Every running loop, also one that gives `loss`, gets up to eight batches at each hand-over and each score.
