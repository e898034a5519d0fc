# Bug 168: after an upgrade, the least trained sites excluded the best trained

A tester upgraded a run of 0.13.0 in training, and two of its four sites wrote no new checkpoint. With 128 steps, they excluded the two that had 850: an R² of 86 for 98, and `verify` passed.

**Cause.** A label from before 0.14.0 has no `training`, and the field's default was 100%.

**Fix.** Such a label gets its share as it is read: the age of its weights, or up to 0.6.0 the share of the time that had passed. No stored file changes.

That alone was not enough. A contribution that an earlier release had stored records no training either, and with 100% it would now exclude a site that had trained just as much. Its training is therefore unknown, which is neither more nor less than any other.

**What is left.** The manifest still lists 100 for such a contribution, since sites that have finished wrote that. A label from 0.5.0 or earlier has neither age nor time, and counts in full. The age also understates: the stored runs that made all their steps have 80 to 100.

Tests: `test_a_contribution_of_an_earlier_release_neither_outranks_another_nor_gives_way` and `test_a_checkpoint_of_an_earlier_release_does_not_count_as_fully_trained` in `tests/daemon/test_checkpoints.py`.
