# One restart stopped a cell that had as many members down as `plan` said it survives

**Found by** an independent test of the core, at 3b4e7ea. Of five sites two died, and a third restarted with its disk. `plan` had said
"Survives 2 down in each cell", and the merge waited until one of the dead returned.

**Cause.** A restarted member may have an old disk, so it learns the cell's memory before it votes, from enough members to meet every
majority. Two others of five do not. `plan` counted only the majority that votes need. A cell of 32 needs 20 after a power cut, not 17.

**No protocol can do better.** Sites 0, 3 and 4 decide something that 1 and 2 never hear of. Then 3 and 4 die, and 0 comes back with
an earlier disk. What 0, 1 and 2 hold is now exactly what they would hold had nothing been decided, and 0 merely restarted. If they go on
in that case they go on in this one, and decide twice. Telling the two apart takes a counter that a restored backup cannot turn back.

**Fix, of the statement only.** `plan` gives the number that holds whatever restarts, and the guarantees say why. The wait is a known issue.

**Tests.** `test_the_failures_that_a_cell_survives_are_the_most_that_allow_any_restarts`, and the expected failure
`test_a_bare_quorum_survives_a_restart`. **Cost.** The promise for a cell of 32 falls from 15 down to 12, which is what it always kept.
