# A loop that stayed in eval mode exploded at every step

**Found by** an independent test of clients, on 105ad6b. A loop on raw kW validated with `model.eval()` and never called `train()` again. Sites ended with 22 to 96 of 2,048 steps.

**Cause.** In eval mode the output was still multiplied by the targets' spread, but the spread was not taken out of the gradient.

**Fix.** It is taken out in both modes.

**Cost.** Until `final_model()`, a gradient that a program takes in eval mode for its own use is scaled as in training.

**Test.** `test_a_loop_that_stays_in_eval_mode_gets_the_same_gradient`.
