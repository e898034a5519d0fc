# An absent class was forgotten if the loss prepared its inputs and called `forward`

**Found by** a tester of next month's run. The loss called `model.forward((x - 128) / 20)`. A state without rows fell from a recall of 90 to 0, and nothing said so.

**Cause.** Keeping learns the model's inputs from a hook, which `forward` does not run. It fell back on the batch, and held the model to its parent on raw readings that neither ever meets.

**Fix.** If a step ends and the hook has never run, the model's `forward` is wrapped until the run ends. At the first call that is heard, keeping drops what it took from the batch.
Wrapping from the start was not chosen: it would show in every model's signature, and in its replicas.

| Recall of the absent class, at one site, from 98 | |
| --- | --- |
| Before | 0 |
| Wrapped | 82 |
| And the first batch's made rows dropped | 78 |
| **And its measure of the loss's size too** | 99 |

The tester's four real nodes now go from 92 to 94.

**Cost.** A compiled model runs no hook either, so in a run with a parent it is compiled once more after its first step. Its weights kept their bits in three ways of compiling.

**Still open.** A loss that prepares the inputs and calls only the model's parts still loses the class (98 to 0). So, by the code, does one that calls a compiled model, or a `forward` that it took earlier. The seal's made rows still start from the batch where no hook runs.

**Tests:** the two on calls in `tests/learning/test_retention_of_labels.py`, of which the second is expected to fail.
