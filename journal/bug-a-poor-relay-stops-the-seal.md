# One broken link kept a bare quorum from ever sealing

**Found by** tracing the audit's scenarios that end without a seal, in the simulator at 105ad6b.

**How it showed.** Two sites of five died in the passes, and two of the other three could not reach each other. Six hours and 15 attempts later
nothing was sealed, although one site reached a majority throughout.

**Cause.** While scores are missing, the proposer [tries other relays](bug-one-relay-hides-a-score.md). One of those reached no majority. That ended the attempt
as if the quorum were gone, and the next attempt began its wait anew. So the wait never ran out.

**Fix.** Another relay's answer counts only if it shows a quorum. Otherwise the usual relays are asked. That fleet now seals after 38 to 71 s.

**Test.** `test_other_relays.py::test_a_relay_that_reaches_no_majority_does_not_keep_a_bare_quorum_from_sealing`.

**Cost.** One more request in such a try.
