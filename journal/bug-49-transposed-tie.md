# A transposed view was taken for a second tensor

**Found by** an independent test of the merge on real nodes, at edf8ae2.

**How it showed.** An autoencoder tied by `nn.Parameter(encoder.weight.t())`, on raw readings, was off by 15,000 spreads once its final file was loaded.

**Cause.** The layout found ties by address, shape and strides, and tracing by the `Parameter`. So the input scales were folded into one copy
and the output scales into the other, and loading kept the last. Two `Parameter`s with the very same view had the same fault, and in aligning only one's gradient counted.

**Fix.** A model in which a trained tensor shares memory with another tensor is refused before the run, with both names and the way to write the tie.
NumPy's `shares_memory` decides, so parts of one block that lie apart, as a recurrent layer's do on a GPU, pass.

**Not done.** Keeping views as one tensor: the layout, the model files, gossip and aligning would each need to know every view.

**Test.** `tests/tasks/test_overlaps.py`.

**Cost.** Such a model on standard readings used to train passably, and must now be changed by a line.
