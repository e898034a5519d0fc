# A restart after the cutoff took a task's stream out of the judging

**Found by** an independent test of the core, on 3b4e7ea.

**How it showed.** Two of four sites with streams were restarted once the average was written. The fleet kept its average of 75.4, where the run without the fault sealed 92.0, and said that sites "did not score".

**Cause.** A stream's judging batches are a sample that only training filled. [Loops](bug-restart-forgets-the-loop.md) had learned to read theirs again, and tasks had not.

**Fix.** Both now go through `GradientSource`, whose checkpoint holds the sample's first place. A task without that place, after a wipe or under 0.4.0, samples from its first batch.

**Test.** `tests/trainer/test_stream_sample.py`.

**Cost.** Such a restart reads the stream once before its first pass.
