# A restored authority gave away the overlay address of a site that had left

**Found by** an independent test of the operator's tools.

**How it showed.** A site joined in February and left in March. With `authority/` restored from January, the next newcomer got its address.

**Cause.** Only the observer's bundle was read, which has the present roster.

**Fix.** So is the bundle of every site that the authority does not know. **Test.** `test_an_authority_from_a_backup_keeps_the_address_of_a_site_that_came_and_went`. **Cost.** None.
