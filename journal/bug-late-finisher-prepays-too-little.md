# A site that finishes after its cell can serve only a part of the result

**Found by** an independent test of the merge under faults, beside [a bug of `fetch`](bug-fetch-waits-while-sites-leave.md).

**How it shows.** On real nodes, a site that finished 8 s after its cell prepaid 44 kB of 109 kB. In the simulator, one that is 30 s late prepays 141 kB of 437 kB.

**Cause.** A site prepays a whole download just before it leaves, and a quorum must record that. The others count their stay from their own finish, and have left by then.

**Still open.** Prepaying it all at once would let a lost disk forfeit the bytes that the site needs itself. A fix would keep the others until their neighbours have prepaid, and was not tried.

**Test.** `test_a_site_that_finishes_half_a_minute_after_its_cell_can_serve_the_result_alone`, which is expected to fail.
