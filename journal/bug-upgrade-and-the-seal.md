# An upgrade reopened a finished run, or dropped its aligning

**Found by** an independent test of upgrading from edf8ae2 to 7f465b1.

**How it showed.** A run that had finished without a correction was aligned and sealed again after the upgrade, and its final model was
overwritten with another. And when two of four sites were upgraded while the run aligned, and two after it had closed, nobody aligned: the model
scored 85.1 in place of 89.4, and nothing said so.

**Cause.** A run of format 2 was sealed if no contribution had a correction. That is also true of one that finished without any, and
false as soon as one site has one.

**Fix.** This release marks each contribution without a correction that it freezes in such a run, and the run is sealed if any is marked. Releases
refuse each other, so a site of the old one cannot have finished with that contribution in its average. A run of format 3, such as a salvage of
an old run, is always sealed.

**Not done:** looking for a final model on the disk. Sites would disagree, and write two models.

**Test.** `test_an_old_run_aligns_again_only_if_its_own_release_cannot_have_finished_it`.

**Cost.** One late site makes an old run align again, with the bytes that it has left.
