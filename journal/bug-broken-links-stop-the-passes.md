# Broken links between live members stopped the passes

**Found by** the audit's `two-copies`, as [the third of its causes](bug-absent-on-both-sides.md), and then by 30 simulated fleets of 4 to 12 sites
with one to five broken links.

**How it showed.** Aligning stood still for minutes, and the fleet sealed without the passes that were left. At 3b4e7ea that ended 10 of the 30, and two more skipped a healthy cell.
One site that reaches nobody in the other cell is enough. No member need count as absent.

**Causes, and fixes.** All are in `merge/align/turns/slice_sum.py`.

| Cause | Fix |
| --- | --- |
| A site that reaches none above it becomes a root, and its children stay with it. With two cells, neither root has a majority | A root says in its polls' answers that it has none. Its children then try the sites above it. That is the same fixed order, so it makes no cycle |
| A root went on waiting for sites whose addends had come inside another's sum | It waits only for sites that are in no sum yet |
| A relay passed a late addend on only at its next poll, and those come ever more rarely | In an overdue round it does so after half a patience |
| Of two sums that overlap, the smaller was dropped with all its sites. A root that had heard a bare majority then waited for good | Those sites count as heard, and keep their gradients for the next pass |

The last was found when the other fixes changed the timing of `test_a_root_without_a_majority_finds_the_members_that_its_log_calls_absent`.

The first fix alone left two of the 30 stuck. With the first three none is. Three fleets of six sites with three broken links still run out of bytes, as before, and say so.

**Tests.** `test_aligning.py::test_the_passes_go_round_a_broken_link_to_the_only_member_of_a_cell_that_counts_as_present`, `tests/merge/test_slice_sum.py`, and in
`test_absences.py`, `test_the_passes_go_round_a_site_that_reaches_nobody_in_the_other_cell` and `test_a_root_does_not_wait_for_sites_whose_addends_have_come_by_another_way`.

**Cost.** One more field in a poll's answer. On the smaller side of a split, each child of a root polls up to four more sites, at the usual growing intervals.
A round that meets a broken link still waits for a timeout, so the slowest of the 30 took half an hour for passes that were planned to take a few minutes.
