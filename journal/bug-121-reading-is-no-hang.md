# A restarted site whose stream was slow was killed as hung, again

**Found by** a rerun of an independent test of real nodes. A stream took 700 s to read after a restart, and its trainer was killed at 600 s.

**Cause.** The first fix, in 90849f8c, reported during the replay, which comes after `join`. Then 91b2c101 made every start count a stream's rows, before `join`.
There the supervisor saw only processor time, so a slow disk looked like a hang.

**Why no test saw it.** No test ran a slow stream under the supervisor, and the script that showed the bug takes 12 minutes. The fix covered one reader, and not reading.

**Fix.** Every row of a task's Dataset shows life, whoever reads it: the trainer touches its output file at most once a second, and the supervisor looks at that.
A stream that was whole at the last checkpoint is not counted again.

**Tests.** `test_a_trainer_that_reads_its_rows_slowly_is_not_killed_as_hung`, on a real node, and `test_a_restart_does_not_count_a_whole_stream_again`.

**Cost.** One call for each row. A classifier still reads all of its labels at each start, which costs time.
