# A dead keeper's mates send 3.95 copies, where a test asked for 3.9

**Found by** `test_while_the_merge_waits_the_cell_restores_a_dead_keepers_copies_for_its_mates`, and listed as a known issue. The cap was never passed.

**Cause.** The aim was below what the story allows. We counted each piece by sender and receiver. Without the fault a site sends 3.22 copies, at 1.07 a copy with its headers.
Three contributions need a new keeper, which gets each piece from the member that added it. But the dead site and its three mates added 4 pieces of 12, and the story cuts off the members that added 4 more.
Only the three mates have those, so each sends 8/12 of a copy more: 3.22 + 0.71 = 3.93, before anything that the death itself wastes.

A run gets under that only if some pieces leave those four members before they are cut off. One more write at each start changed the timing enough to give 3.86, with no change to the keeping.

**No fix is possible.** The case of 3.9 passed by that timing alone, until four more bytes in two messages made it 3.902.
Seven of the seeds 1 to 8 were over 3.9 before that change, with 3.86 to 4.00. So the limit is now asked of all eight, which is an expected failure that does not turn on one run's timing.
