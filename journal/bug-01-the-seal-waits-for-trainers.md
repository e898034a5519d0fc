# Bug 1: the seal waited for scores that could not come

**Found by** the project's own `tests/trainer/test_troubled_fleet.py`, and by the audit's `seal-proposers`.

**How it showed.** Nine sites, of which one hung and two blew up their weights, sat in `sealing` for ten minutes. In the audit,
running sites had 68% of the weight, and nothing was sealed in four.

**Cause.** A daemon answered "pending" until its trainer had scored, even if it had been silent since long before the cutoff. The two that
abstained and the one that hung had exactly half of the weight. Also, the canvass dropped a cell's whole answer if the cell had no majority,
and its members' scores with it.

**Fix.** `TrainerServer.is_lost` says whether a trainer hangs, or has been gone or failing for three minutes. Such a site answers as soon as it holds
the bytes, and `Assessment.declined` carries its weight. Once half of the weight has declined, the proposer puts "none" to the vote, with the
reason. Roll calls of the turns use the same fact. A cell without a majority has no vote, but its scores count. A site that waits for its own trainer names itself.

At first a trainer that stopped cleanly was lost at once. An independent test of the fix restarted all loops with SIGTERM, and the fleet sealed none two seconds later.
So was one that was silent for ten seconds, as while it waits for a mount. Now only a hang in a step from before the cutoff counts sooner than three minutes: after one.

I kept half of the weight as the least that can show a gain. Sites that cannot score mostly gave no gradients either, so they are the ones that the passes unlearn.

The turns had a like wait: three minutes for "many absent" members, also for those that had never come. For a site that is not in the average it now counts from when that was found down, and is skipped if it was never heard. Counting from when it was last heard failed a story, since idle sites hear nothing.

**Tests.** `test_troubled_fleet.py`, unchanged. `test_sealing.py::test_nobody_waits_for_trainers_that_are_known_to_be_lost` and
`test_scores_count_although_their_cell_has_no_majority`; `test_trainer_server.py::test_a_trainer_is_lost_once_it_has_left_hung_or_stayed_away`;
`test_aligning.py::test_the_passes_do_not_wait_for_sites_that_never_came`.

**Cost.** A few bytes in each assessment. If the trainers of half of the weight fail for over three minutes at the seal, the fleet keeps its average, where it used to wait ten.
