# A restart after the cutoff took a loop out of aligning

**Found by** two independent tests of restarts in the merge, at 7f465b1.

**How it showed.** With half of the weight restarted, the fleet sealed no correction: 61.0, where the run without the fault gave 81.2.

**Cause.** Two things were kept only in memory, and are found only in batches that train: that the task's loss matches the loop's, and
the sample that judges a loop whose loader withholds no rows.

**Fix.** The checkpoint holds the match, whether the loop has rivals or constraints, and the feed's place at the sample's first
batch. The sample is read again from there.

**Not done:** a fresh sample, whose rows earlier passes would have trained on; and storing the batches, which may be of any type.

**Test.** `tests/trainer/test_loop_habits.py`.

**Cost.** Such a restart reads the site's rows once before its first pass.
