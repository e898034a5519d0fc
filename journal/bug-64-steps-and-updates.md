# Checkpoints counted batches that were not in the weights

**Found by** independent tests of own loops and tasks, at edf8ae2.

**How it showed.** A loop that trains only a head, and a model that keeps a tensor of its forward pass, never checkpointed or
gossiped. A loop that ran the model after its step was checkpointed inside the step. And a restart inside an update of several
batches counted those batches, though their gradients were gone.

**Cause.** The first three came from guessing by reference counts whether a backward pass was due. 7f465b1 had already replaced that
guess by the optimizer's own steps, and their cases pass there. The fourth remained: a checkpoint could follow any batch.

**Fix.** The trainer notes the steps and the place in the data before an update's first batch, until an optimizer has moved the
weights. Routine checkpoints fall only between updates. One that cannot wait, at a stop, a `break` or the cutoff, holds the noted
place. A stop waits for a loop that adds up batches by itself, for 64 at most, so that such a loop resumes bit for bit.

**Not done:** storing the open update's gradients. Its batches would be listed as steps of weights that do not hold them.

**Test.** `tests/trainer/test_checkpoint_contents.py`: a stop inside an update, and a loop that steps with every fourth batch.

**Cost.** A stop repeats the batches of one update.
