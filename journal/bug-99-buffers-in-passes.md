# The passes lifted a spectral norm's bound, and rewrote a frozen BatchNorm

**Found by** independent tests of the closing stages and of own loops.

**How it showed.** Layers with `spectral_norm` shipped with norms of 5, and the model fell from 78 to 16 once it trained again.
LoRA on a frozen base got new statistics in that base, so the saved adapter scored 81 for 91.

**Cause.** The passes hold buffers still, so the weights grew freely beside the norm's fixed vectors. Sketched passes measured every BatchNorm, and whole ones went by whether its gains train.

**Fix.** After each load of weights, the vectors are found anew by 64 power iterations from a fixed start, and they are part of the correction.
Going on from the last vectors would be cheaper, but sites with different histories would then compute different models.
Statistics that are the same in the average as at the start rest, like weights that no site moved.

**Test.** `tests/learning/test_buffers_in_passes.py`.

**Cost.** 128 products of a matrix and a vector for each such layer and pass.

**Still open.** The average's own vectors are held for the last 15% of training, so where no correction ships its norms can reach 2.3.
A bound that a user's own module keeps in a buffer is not known to skerry, and needs `project`.
