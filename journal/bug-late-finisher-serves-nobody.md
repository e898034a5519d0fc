# A site that finished without a quorum served nobody

**Found by** an independent test of the core, on 105ad6b. A latecomer got both files from one finished site. Started alone later, it gave none of them to a second latecomer or to `fetch`,
with three quarters of its budget left.

**Cause.** A site sends bulk bytes only once its cell has recorded them as spent, and this one has never had a quorum since the merge.

**Why it stayed at first.** If it served on the word of its own disk and then lost that, its cell would offer it the same bytes again, at each loss. Setting those aside at every site would take most of a budget.

**Fix.** A latecomer has bytes to spare, so nothing need be set aside. With room for three downloads, it prepays one on its own disk. It may do so only once, and only with a disk whose count a quorum has recorded, and that has never been found to forget.
A site that has forgotten gives up one download when it finishes, as far as that leaves it one and a half.

**What remains** is [the limit of the cap](what-a-lost-disk-forgets.md). Alone, a site serves what it has prepaid, and one on a new disk or with little left has prepaid nothing.

**Tests.** `test_a_site_that_finished_without_a_quorum_serves_a_latecomer`, and the one after it.
