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

**Fixes.**

1. A site whose round is overdue asks one member whether a newer life of itself has joined. One that has been superseded keeps asking, at growing intervals.
   So the copies' contest no longer waits for their next bytes: in the simulator one stops after 12 s, where it took 45 s, and a stalled turn no longer hides them.
2. A root without a majority also polls four absent members at a time, at the usual growing intervals. A poll brings
   the total or shows a fork, and tells a member that is behind where to catch up.
3. Sums [go round broken links](bug-broken-links-stop-the-passes.md).

`two-copies` now passes on seed 11327.

**Tests.** `test_absences.py::test_of_two_copies_of_a_site_in_a_turn_one_soon_stops`, and
`test_aligning.py::test_a_root_without_a_majority_finds_the_members_that_its_log_calls_absent`.

**Cost.** A few more polls for each slice while a turn lacks a majority, and one small call in each round that is overdue by a patience.

**The audit's own mistake.** Both runs also failed `steps_count_once`: a contribution of 60 steps held a counter of 66, and of 68. The copy had fetched
a peer's model. That replaces its own, counter included, so it holds the peer's steps and its own later ones, each once. The check was wrong to expect 60.
The audit's task now notes every count that a model has had, and a site logs `up_to_date` with its step. The counter must be a count that a peer
really had and to which the site's own jumped, plus exactly the steps since. The new scenario `wiped-in-training` shows it: a site took a peer's model
of 35 steps, made 54, and held 89. The old check fails on that record.
