# A site that finishes after its cell can serve only a part of the result

**Found by** an independent test of the merge under faults, beside [a bug of `fetch`](bug-fetch-waits-while-sites-leave.md).

**How it shows.** On real nodes, a site that finished 8 s after its cell prepaid 44 kB of 109 kB. In the simulator, one that is 30 s late prepays 141 kB of 437 kB.

**Cause.** A site prepays a whole download just before it leaves, and a quorum must record that. The others count their stay from their own finish, and have left by then.

**Fix.** The first member to leave gives notice in its standing, and stays two patiences more. Every finished member then prepays, however long its own stay still is.
Prepaying it all at once would have let a lost disk forfeit the bytes that the site needs itself.

**Cost.** One more field in a standing, and one greeting to each member. A site leaves two patiences after its `linger`. One that had to prepay used to stay four.

**Test.** `test_a_site_that_finishes_half_a_minute_after_its_cell_can_serve_the_result_alone`.
