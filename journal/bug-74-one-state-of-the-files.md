# Files that changed were read as if they stood still

**Found by** an independent test of reading files, at edf8ae2.

**How it showed.** Rotation during the copy doubled one day and lost another. A growing log gave rows that it never
held, and `12` of `1234.5` became a target. A file of the same size and time was never read again. A DataLoader's
spawned workers got 562 of 1,020 held-out readings.

**Cause.** Files were stamped once by size and time, and opened by name minutes later. The copy was opened by name too.

**Fix.** `data/snapshot.py` stamps the time of change and the inode as well, and reads a log only up to its stamped
size. After each file it checks that the file is the same or has only grown. Otherwise the read begins again, and the
third failure is a refusal. A last line without a break is left out, with a note, if its last cell is read and could be
the start of a longer one. A split shares the open copy, and a worker checks the copy's digest and otherwise opens the
one that its parent holds.

**Tests.** The last five of `tests/data/test_files.py`, and `test_a_last_cell_that_may_be_cut_is_left_out`.

**Cost.** `chmod` or a new hard link makes the copy again. A file saved without a last line break may lose that row,
with a note: nothing tells it from a cut one.

**Not chosen.** Dropping every last line without a break, since many editors save files so.
