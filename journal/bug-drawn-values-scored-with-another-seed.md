# An upgraded run scored 16% on held-out rows, and nothing said why

**Found by** an independent test of upgrading in mid-run, from edf8ae2 to 3b4e7ea.

**How it showed.** The model kept a random projection outside its state dict, which edf8ae2 did not refuse. Repeated on four nodes: 99.2% on withheld rows, 21.6% on held-out rows, and `verify` exited with 0.
The file scored 99.6% in a model built with the run's seed, and 22.1% with another.

**Cause.** Sites trained a model that was built with the run's seed, and scored one that was built with none. A user who loads the file does the same.

**Fix.** Sites score with the run's seed. `fetch` builds such a run's model with another seed, and if that computes something else, it says which seed the file needs.
The values cannot go into the file, which must load strictly. `verify` is right that the file is the run's. New plans refuse such a model.

**Test.** `tests/trainer/test_drawn_values.py`.

**Cost.** `fetch` builds the model twice more for a plan before version 3.
