# A dark cell that came back took no part in the closing

**Found by** an independent test of the merge under faults. It was a known issue of 3b4e7ea.

**How it showed.** A cell was skipped as dark, and came back just after the closing had begun. It made no pass, so the passes
unlearned what only it knew, and the fleet could keep its average.

**Cause.** The closing's members were fixed when it began, and no later turn follows it.

**Fix.** The closing is open to the dark cells too. Their members begin as absent, and come in as any absent member does: they fetch the
hand-over, copy the log, and ask to be counted. No majority counts them, so the closing needs no more sites than before. Each member
tells its counterpart in a dark cell as soon as it can reach it. All of this follows from the baton as it was, so no stored format has changed.

**A first try** let such members say that they were short of bytes. Two spent cells of five that came back then ended the closing before its first pass.
They can now neither shorten it nor make it wait.

**Tests.** `test_turns.py::test_a_cell_that_is_back_as_the_closing_begins_takes_part_in_it`, and the first three of `tests/simulator/test_absences.py`.

**Cost.** The other cells send the returning one a hand-over and the totals, as they would have without the fault.
At first a cell that one other still could not reach joined too, which [held the closing up](bug-half-dark-cell-holds-up-the-closing.md).
A cell that is back only after the last pass can still only score, and the manifest still says "a cell was dark".
