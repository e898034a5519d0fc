# After `finish` in aligning, a restart in the seal dropped all passes

**Found by** an independent test of the core, on real nodes.

**How it showed.** Four sites were told to finish after 46 passes, and restarted as the seal began. Their trainers took 45 s to start. After 33 s the fleet sealed no correction.

**Cause.** Any order to close aligning also cut the seal's wait for trainers to two grace periods.

**Fix.** Only an order that comes while the seal waits does that. After an earlier one it waits ten minutes, from the proposer's start of the seal or the end of its last outage.
That is only for sites that answer, and whose trainers are starting or scoring. A first try also waited for sites that were down, which a reader found to be against the promise that `finish` seals now.
It does not wait aligning's whole time, since a repeated order does not spread, and the user would have no way out.

**Cost.** After `finish`, a fleet whose trainers never come keeps its average up to ten minutes later.

**Test.** `test_an_order_that_came_in_aligning_leaves_trainers_time_to_start_and_score`.
