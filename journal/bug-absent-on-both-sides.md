# Aligning stood still with a majority up and connected

**Found by** the audit's `two-copies`, seed 11327: [finding 31](audit.md#what-it-found), whose cause was unknown. It showed in both further runs.

**How it showed.** Two sites each ran twice. Aligning crawled, and stood still after one copy of each had stopped. There was no final model in four minutes.

**Cause.** Three things, one after the other.

1. Calls to a site go to the copy that connected last. So one copy gets the children's addends, and the other is waited for by the parent.
   Everybody answers polls, so the round waits 60 to 110 s, and then counts healthy members as absent. The copies notice each other only
   when they ask for bytes, which a stalled turn seldom does.
2. A root without a majority polled only those that it waited for, and it waits for no absent member. In the first run, one cell was at
   pass 10 and the other at pass 11. Each held most of the other absent, and the two sites between them could not reach each other. Nobody asked across.
   This needs no copies: in the simulator, two cuts in a row stop five connected sites of eight in the same way.
3. The surviving copies were the two at addresses that nobody dials, so the link between the cells' heads stayed broken. In the second run both cells
   were at pass 18, each with a root that had four sites of eight. By reading, three members of one cell counted as absent, and such members relay for nobody.
   The simulator stalls from that state.

**Fix, of the second only.** A root without a majority also polls four absent members at a time, at the usual growing intervals. A poll brings
the total or shows a fork, and tells a member that is behind where to catch up.

**Still open.** The first costs time. The third costs the passes, in the simulator all of them: members that see no log grow for at least three minutes leave for the seal, and say that aligning was cut short.
That end was seen only in the simulator. Sending through an absent member would mend it, but such a member sends to any head if its own is dead, so it can make a cycle. That was not tried.
`two-copies` still fails.

**Tests.** In `tests/simulator/test_aligning.py`: `test_a_root_without_a_majority_finds_the_members_that_its_log_calls_absent`, and, expected to fail,
`test_the_passes_go_round_a_broken_link_to_the_only_member_of_a_cell_that_counts_as_present`.

**Cost.** A few more polls for each slice while a turn lacks a majority.

**The audit's own mistake.** Both runs also failed `steps_count_once`: a contribution of 60 steps held a counter of 66, and of 68. The copy had fetched
a peer's model, which brings the peer's small buffers, and so its counter. The check does not allow for that, and is unchanged.
