# Masks and sentinels set the scale of grids, steps and guards

**Found by** independent tests of the merge and of gossip on real nodes, at edf8ae2.

**How it showed.** With no fault, a table masked at -10,000 lost all that it had learned in the merge (97 fell to 30), and took steps
thousands of times too long. A bias of -1e9 made gossip fill all biases with noise, and `-inf` crashed the trainers. A running minimum that
began at float32's largest value came out as 0, and with float64's, every site crashed in the sum at every start.

**Cause.** Each of these parts took a tensor's root mean square or norm for its size. Buffers travel as their change from the start,
which loses a value far smaller than that start, and nothing checked that a change times a weight is finite.

**Fix.** `tensors/masks.py` is the one place that tells masks, from the values alone, so that all sites agree. The grid, gossip's blocks,
the default optimizer, aligning's rates and decay, the guards against explosions and `verify`'s tolerance leave them out. A user's weight decay
moves -1e9 by millions, so a rounded merge keeps such masks as they began. A buffer that leaves a sentinel is refused by name:
by `plan` if tracing sees it change, and otherwise at the trainer's first check.

Two things do not depend on telling masks. No tensor's step may exceed `2 ** (5 - bits)` times what it learned, which fits the planned size
even if all tensors need it. And before it freezes, a site takes its contribution through the sum, and compares every value with its checkpoint.
If that fails, it is excluded with the tensor's name.

**Not done.** Leaving out only entries that have not changed fails under any weight decay. Comparing errors with what was learned cannot alone
find a lost tensor: at 2 bits an honest error is as large. Hence the limit on the step.

**Tests.** `tests/tensors/test_masks.py` and `tests/learning/test_masked_weights.py`.

**Cost.** Freezing also decodes once. A real weight that starts 8 times beyond the rest of its tensor, and at 16 or more, is not gossiped, though it trains and is averaged.
A tensor with a mask beyond 500,000 has no fade, so decay outside its core takes bits, and at worst the sites refuse to contribute it.
