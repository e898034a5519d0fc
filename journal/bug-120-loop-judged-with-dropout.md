# A loop's model was judged with its noise on

**Found by** an independent test of own loops.

**How it showed.** With `F.dropout(x, 0.5, self.training)`, the report said 73 for a model that scores 88. The seal and the steering used the same scores.

**Cause.** A loop's body is sure to work only in training mode, so only torch's own dropout classes were turned off.

**Fix.** On one step, each module that the loop calls is run again in eval mode (`trainer/aligning/loop_modes.py`). If it drew random numbers or its outputs differ, it is scored in eval mode from then on.
If the outputs change their form, as with an auxiliary head, only the levels below it are. Eval mode for every model would crash such loops.

Recurrent layers stay in training mode with a dropout of 0, since cuDNN has no backward pass in eval mode. Modules with gradient checkpoints keep their mode, or they would need more memory. Neither has run on a GPU.

**Test.** `tests/trainer/test_loop_modes.py`.

**Cost.** One more step for each trainer.

**A regression.** An independent test saw that step fail under gradient checkpointing: the second run saved its tensors into the checkpoint. It now keeps them to itself (`test_trying_the_modes_breaks_no_gradient_checkpoint`).
