# Bug 24: with one cell cut off, the majority stopped aligning

**Found by** the independent audit: `align-uneven-split`, seed 6311, which is [finding 18](audit.md#aligning).

**How it showed.** Eight sites of twelve stood at pass 13 of 192 until aligning's deadline. Each of two sites said that it waited for the other.

**Cause.** Probably a cycle among the substitutes for the root. That was never confirmed.

**Fix.** No fix was aimed at it. The stage was replaced by [turns](taking-turns.md), in which the others skip a dark cell. `turn-cut-off` took the scenario's place, so that seed cannot be replayed.

**Cost.** The fleet gives a dark cell up to three minutes to return.

**Test.** `test_a_cell_that_is_cut_off_in_the_closing_holds_nobody_up`.

**What remains.** If the cell stays away until after the seal, the passes are made but [their gain may not ship](bug-a-lost-cell-costs-the-gain.md). `turn-cut-off` fails for that reason.
