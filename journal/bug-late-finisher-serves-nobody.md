# A site that finished without a quorum serves nobody

**Open. Found by** an independent test of the core, on 105ad6b. A latecomer got both files from one finished site. Started alone later, it gave none of them to a second latecomer or to `fetch`,
with three quarters of its budget left.

**Cause.** A site sends bulk bytes only once its cell has recorded them as spent, and this one has never had a quorum since the merge.

**Why it stays.** It could serve on the word of its own disk. If that disk were then lost, its cell would offer it the same bytes again, and each such loss would pass the cap by up to two
downloads. Setting those aside at every site would take most of a budget of five models. No code was tried. Starting a site that finished on time, or most of the cell, serves the latecomer.
For the same reason a site that finished on time serves only what it has prepaid: in the simulator that was one download, and not two.

**Test.** `test_a_site_that_finished_without_a_quorum_serves_a_latecomer`, which is expected to fail. It passes with a server that finished on time.
