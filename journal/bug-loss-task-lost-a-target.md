# A loop with `loss="task"` lost the target in the smaller unit

**Found by** an independent test of the fix of [bug 159](bug-159-loss-scaled-as-a-square.md), which caused it.

**How it showed.** With targets in kW and °C, a loop's own squared error scored 67 for 99 on the temperature, and `verify` passed.

**Cause.** A loop's loss is now descended as written, and one that would lose a target is refused. But `loss="task"` turned that check off.

**Fix.** With raw targets such a loop is checked, though not for its direction. It is refused if its gradient is in other units than the
task's. It is also refused if, beside the task's loss, it pulls 16 times less at the unit of a target with a smaller spread than at another's.

**Cost.** A loop that divides by the spreads itself must now give its loss as `loss=`, even where Adam would have hidden the wrong constant.

**What is left.** A lost target is not seen under `Standardized(targets=...)`, whose scales belong to no trained layer.

**Test.** The two tests of `a_loop_that_differs_on_purpose` in `tests/trainer/test_stated_loops.py`.
