# A dark cell that reached only one of the others held up the closing

**Found by** the audit's `turn-rivals`, seed 6311. It is a regression of `71924a0`, which [opened the closing to dark cells](bug-dark-cell-misses-the-closing.md).

**How it showed.** Two cells of three could not reach each other, so one counted as dark. The closing took over 32 s where it had taken 9 s, and the rig gave up at pass 558 of 561.

**Cause.** The dark cell's members asked to be counted as soon as they reached anybody. That gave them places in the trees, next to sites that they could not reach.
Those rounds cost timeouts, the members dropped out, and then they asked again.

**Fix.** Such a member asks only while it reaches its counterpart in each of the closing's cells, unless that one is absent. Until then nobody waits for it,
and its gradients count when they come in time.

**Test.** `test_absences.py::test_a_dark_cell_that_reaches_only_one_of_the_others_does_not_hold_up_the_closing`. That closing takes 22 s, and took 65 s. With the cell wholly dark it takes 19 s.
`turn-rivals` passed its one run since, on that seed and a crowded machine, with a closing of 12 s. It stays near the rig's limit: each hand-over between the two cells is lost, at about 50 s.

**Cost.** A member of a dark cell that has one broken link, to such a counterpart, may miss the closing's passes. It can still score.
