# An overloaded fleet spent its last passes' bytes on spare copies

**Found by** `test_slow_processors_make_the_fleet_late_and_cost_it_no_passes_and_few_bytes`, which flipped whenever a message grew by a byte.

**How it showed.** At six link rates within 0.03% of the story's, passes took 1.06 to 1.10 times their bytes, and one to four members ran dry before the end.

**Cause.** In the first two slow rounds every slice is overdue, and its polls fetched 840 to 1,530 totals that were already on their way. [An earlier fix](bug-94-aligning-ends-without-a-result.md) asked for no copy in a first call,
but the peer heeded that only for rounds in its log, and not for the current one. The copies also slowed the fleet further, so 32 to 84 polls timed out. How many there were turned on the order of single events.

**Fix.** The peer heeds it for the current round too. An overloaded site that has sent its addend asks each peer for no copy the first time, and that replaces the second call.
At three of those rates, passes now take 1.01 to 1.02 times their bytes, no poll times out, and nobody misses a pass.

**Test.** That story, which now allows 1.04 times the bytes in place of 1.1.

**Cost.** An overloaded site whose parent has died gets the total one poll later.
