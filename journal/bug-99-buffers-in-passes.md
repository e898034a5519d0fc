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

## The average

Its vectors are held for the last 15% of training, so that all sites have the same. The weights grew beside them, and where no correction shipped the norms reached 2.3.
Each site now fits its weights to the held vectors before it contributes them. Such matrices form a convex set, so their average keeps the bound too.

Four simulated sites without aligning, on one seed, with the default optimizer and with AdamW:

| | Largest norm | Accuracy |
| --- | --- | --- |
| As it was | 1.67 | 70.8, 66.9. Once it trains again: 69.6, 64.9 |
| Larger singular values are clipped at each step | 1.09 | 64.4, 62.3 |
| The same apart from the vectors' own direction | 1.00 | 67.3, 65.7 |
| That, only at the end | 1.00 | 67.9, 64.7 |
| The rest is scaled down at each step | 1.00 | 52.8, 16.8 |
| **The rest is scaled down at the end** | 1.00 | 68.0, 65.5 |

So the bound costs such an average 1.4 to 2.8 points. The test is `test_the_average_keeps_a_spectral_norm_although_the_weights_move_while_its_vectors_are_held`.

**What stays.** A checkpoint from before the cutoff is not bound, nor is a layer whose weight passes through another parametrization first.
A bound that a user's own module keeps in a buffer is not known to skerry, and needs `project`.
