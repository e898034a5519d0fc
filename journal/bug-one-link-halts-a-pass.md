# A site that reached only one peer halted the sketched passes

**Found by** an independent test of the core.

**How it showed.** One site of four lost two of its three links. The pass under way never ended, and after six minutes the fleet gave up with 23 passes of 104: 89.5 for 98.4.

**Cause.** The site was the root of some slices, and its one peer kept waiting for it. So the other two lacked a majority. The root had even made the totals, but without a quorum its cell could record no bytes for sending them. It still said that it was at work.

**Fix.** A site that reaches no majority of its cell says that it is not, once the round has stalled and the same peer has found it so for two patiences. Its children then turn to the others.

**Tried first.** Saying so only as a root that lacks addends. That missed the root with totals, and sent children away at once, in cases that used to go round the links.
Without the two patiences, sites that were just back from an outage sent their children away too, which cost some members a pass.

**Test.** `test_a_site_that_reaches_only_one_peer_does_not_halt_the_others`, of whose four cases two failed before. On real nodes the others now go on.

**Cost.** That site counts as absent from then on, until its links are back.
