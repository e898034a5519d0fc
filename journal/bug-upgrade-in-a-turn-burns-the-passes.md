# An upgrade in a turn burnt the bytes for aligning

**Found by** an independent test of the merge, on real nodes, before the release.

**How it showed.** Four sites of ea43cdd were stopped in the passes, one of them 3 s before the others, and started on the new code. That one fetched the same rounds for ever, and aligning ran out of bytes after 26 of 137 passes.

**Cause.** cc39d31 gave totals a field for broken links, which is encoded even when empty. A lineage is the digest of encoded totals, and a site encodes those that it copies anew. So its copy of an old round looked like a fork.

**Fix.** The log leaves the field out when it is empty. That costs nothing.

**Test.** `test_copied_rounds_have_the_lineage_that_release_0_5_0_gave_them`, whose digest comes from ea43cdd.
