# A node could not start on a full disk

**Found by** opening a database on a memory file system with no byte free: see [assumptions](assumptions.md).

**How it showed.** The node exited with 1, and neither voted nor served the copies that it had acknowledged.

**Cause.** Every start wrote `occupant.json` anew, SQLite needs room for its index, and nothing may be sent before the meter is written.

**Fix.** A record that is right is not written again. A node keeps 512 kB in `.spare-room`, and gives it up when a start finds no room. A
database whose log cannot grow copies it into the file and uses its room again, so votes and the meter go on in a fixed space.

**What remains.** Another program can take that room in the moment between. The node then waits for room, as before. So do its
checkpoints, new copies and the model.

**Test.** `test_a_site_that_starts_on_a_full_disk_reads_its_copies_votes_and_keeps_its_model`.

**Cost.** 512 kB of disk at each site.

The audit's `damaged-disks` also saw the trainer log a traceback at each try, if the disk was full before it started. It now logs the cause in one line. Test: `tests/ops/test_trainer_on_a_full_disk.py`.
