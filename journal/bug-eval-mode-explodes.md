# A loop that stayed in eval mode exploded at every step

**Found by** an independent test of clients, on 105ad6b. A loop on raw kW validated with `model.eval()` and never called `train()` again. Sites ended with 22 to 96 of 2,048 steps.

**Cause.** In eval mode the output is still multiplied by the targets' spread, but the spread is not taken out of the gradient.

**Tried.** dbbfbb1 took it out in both modes. An independent test then showed a loss that fits the model's slopes being judged on wrong ones, so that the seal threw a large gain away.
It is undone: the slip is reported as exploding weights, and that was silent.

**Tests.** `test_a_loop_that_stays_in_eval_mode_gets_the_same_gradient` now passes: the spread is taken out in eval mode too, if the backward pass is for the weights. `test_a_derivative_that_a_loss_takes_in_eval_mode_is_in_raw_units` guards against the try.

**A loop that is in eval mode from its first batch** never had its scales measured, so it trained on raw readings with no check: R² 0 in a small test. Putting the standardised layers in training mode before each batch (5922115) missed a loop that calls `eval()` before every step.
Now a layer is measured in either mode, unless the last batch ran it in training mode. Passes from before the first batch must not count, or that batch trains on raw readings, and the test fails.
