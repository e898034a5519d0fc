# A site that had just come back from an outage got itself excluded

**Found by** `test_short_absences_of_a_member_that_is_heard_in_between_do_not_add_up`, which began to fail when records grew by a byte in 1846531.

**How it showed.** A site whose link kept dropping had nearly stored its contribution, and was excluded as too late three seconds after its last outage. With other seeds it happens at ea43cdd too, in 1 of 12.

**Cause.** After the first storing deadline, a site is excluded if it admits a fault of its own, such as reaching no quorum. The first question after an outage came half a second before it had heard from the other members.

**Fix.** A site admits that only once it has stayed without a quorum for one patience after it was first asked. 24 of 24 seeds now contribute.

**Test.** That test, unchanged.

**Cost.** A site that really reaches only a minority is excluded one question later.
