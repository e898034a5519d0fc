# Modules were in the wrong mode in the passes

**Found by** an independent test of own loops, at 7f465b1.

**How it showed.** A loop that called `model.train()` after a validation lost all of aligning's gain, 75.3 against 80.7, in one run of two. And a model
with an auxiliary output and one constant buffer crashed at every first pass, until the fleet sealed no correction.

**Cause.** Modes were set once a pass, so BatchNorm stayed in training mode for the following batches. And any module that owned
a buffer was put in eval mode, even the root.

**Fix.** The modes are put back after each batch. A module that holds others stays in training mode, unless tracing saw one of its
own tensors change, or failed.

**Test.** `tests/trainer/test_loop_habits.py`.

**Cost.** None was measured.
