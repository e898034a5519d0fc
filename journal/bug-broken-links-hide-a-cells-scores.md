# Sites that others could reach were taken to be absent at the seal

**Found by** tracing the audit's `turn-rivals`, in the simulator at 105ad6b.

**How it showed.** A cell had missed the last passes, and was cut from the proposer's cell but not from the third. Its scores were never counted. In a fleet of five,
two sites with most of the weight were cut from the proposer alone, and were not asked by any other way.

**Cause.** A proposer reached a cell only directly. And it tried other relays only for sites that had missed the passes, not while half of the weight had yet to score.

**Fix.** Once a cell has left a request for scores unanswered, the proposer also sends a `Detour` through a third cell. It changes relays whenever no score is on its way.
That alone would have spread [a stall](bug-a-poor-relay-stops-the-seal.md) to more cases, which is how that was found.

**Tests.** In `test_other_relays.py`: `test_a_cell_that_missed_the_passes_and_is_cut_from_the_proposers_still_vouches_for_the_gain` and
`test_sites_with_most_of_the_weight_that_are_cut_from_the_proposer_after_the_passes_still_judge`.

**Cost.** A new message, which is never sent while all cells answer. With one cell of three lost for good, the simulated seal takes 149 s in place of 130.

**What remains.** A detour has one hop, and carries no votes and no hand-overs.
