# A restart froze the body of a model again

**Found by** an independent test of loops and adapters, on four real nodes. One kill at the average under `BaseFinetuning` gave 86 for 94, since that site aligned only its head.

**Cause.** No checkpoint held `requires_grad`, and no epoch follows the cutoff.

**Fix.** Checkpoints hold it, and how the program began, so that a mend still wins. A site without a checkpoint has no such record. So in the passes a site thaws each weight that it never trained, if the average has moved it.
Thawing all was not chosen: a base that no site trains would cost a backward pass, and may not allow one.

**Tests.** `tests/trainer/test_frozen.py`.

**Cost.** One optional key in a checkpoint.
