# In next month's run, the seal gave no weight to a site that was down

**Found by** an independent test of the core, on real nodes.

**How it showed.** Five sites started from their own last model. One, which alone had two of six classes, was down throughout. The seal shipped a model that scored 57.5, from an average of 70.5, and reported a gain.

**Cause.** An excluded site counted only by its gossip in this run. But with `init_from`, the average holds what it taught the parent.

**Fix.** Each judge reads the parent's manifest. An excluded site counts with at least its weight there, scaled by how the other sites' weights have changed since.
One that the parent lists as unreachable counts as a typical site, if the parent's seal kept its average for absent sites or the site shaped its correction.
A first try left all of those out, and the case still failed. A second counted them all, and an independent test of the merge showed the price: a site on the roster that had never run cost each later run its gain, 77.9 against 89.7.

**Cost.** A small fleet that starts from a parent and lacks one of its sites keeps the average unless the gain is large, and says so.

**What remains.** Training without the site had already lost 12 points against the parent, which no seal can mend or see.
A manifest did not say who had gossiped, until [the seal recorded its weights](bug-run-after-a-salvage-forgets-the-gone-site.md).

**Tests.** `test_a_site_that_is_down_for_a_whole_run_counts_with_its_share_of_the_parent` and `test_the_daemon_reads_the_weights_of_the_parent_by_name`.
