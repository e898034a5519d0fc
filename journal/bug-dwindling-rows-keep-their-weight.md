# A site that lost 98% of its rows trained on the rest at its full weight

**Found by** an independent test of tasks with their own Dataset, at 3b4e7ea.

**How it showed.** A handle went stale in mid-run. The site trained on its last 20 rows, and counted as 1,000 in the average.

**Cause.** Rows were counted once, at the trainer's start, and it failed only if no row at all could be read.

**Fix.** It fails once under half of the counted rows can be read: over draws that should give 1,024 rows, or in four passes in a row over a stream.
`skerry node` starts another trainer, which opens the data anew, and counts it.

**Test.** `tests/trainer/test_dwindling_rows.py`.

**Cost.** An outage of the data that lasts over 512 rows now costs a restart, and the steps since the last checkpoint. A site that loses under half of its rows keeps its weight, as does a user's own loop, which states its rows.

**Later.** A task's site that loses from 5% to half of its rows now weighs the share that its last 4,096 draws, or its last pass, could read. It does not restart, and its weight returns with its rows.
Counting the rows that ever failed would take a flaky disk's site to nothing. One window of 1,024 draws gave 660 for a true 600.
