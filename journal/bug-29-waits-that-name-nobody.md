# Bug 29: waits of aligning and the seal named no site, and one outlasted the plan

**Found by** the audit, and by `test_weather.py` on a crowded machine.

**How it showed.** `status` said "a majority of cells to judge the correction and vote", or "turn 7", and listed nobody.
And a run of 30 s, whose average had left out three cut-off sites of seven, waited 40 s more for them before its first pass.

**Cause.** Those waits listed only sites that were down, and the sites in question were up but slow, or had left for the seal.
The wait for a large minority lasted twice the time that the plan has for all of aligning, if that is under three minutes, even for sites that the commit had given up on.

**Fix.** In the seal, a proposer names the relays that have more to say, a relay its members, and any other site the proposer. A turn names the members
that are not ready, or not in its sum, or have left. Sites that the average left out are waited for only within the time that the plan has to spare, unless they are heard again.

**Tried first:** no wait at all for those sites. `test_a_third_of_the_members_are_waited_for_through_a_short_outage` rightly failed.

**Tests.** `test_sealing.py::test_while_the_seal_waits_for_sites_that_are_up_every_site_names_whom_it_waits_for`, and in `test_absences.py`,
`test_a_turn_that_waits_for_trainers_names_their_sites` and `test_a_second_wait_for_sites_that_the_average_has_left_out_does_not_make_the_run_late`.

**Cost.** Only where the plan has under three minutes to spare, as in a rehearsal. An excluded site that is back a little later then misses the passes.
In that run of 30 s, the final model scores 82 if the three take the passes and 68 if they do not, from an average of 40.
