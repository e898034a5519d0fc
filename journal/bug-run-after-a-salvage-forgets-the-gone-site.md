# The run after a salvage does not guard the site that it went without

**Found by** an independent test of the merge, on real nodes, at 7509afa.

**How it shows.** One site of five alone has two classes. `salvage --without` it rightly keeps its average. The next run starts from that file, with the site still down, and seals 57.5 over an average of 72.0.

**Cause.** The next run takes its weights from the parent's manifest, and a salvage's names that site neither as a contributor nor as excluded.

**Open, and no fix was tried.** A manifest that listed each absent site with the weight that its seal gave it would also cover a parent that kept its average for another reason.

**Test.** `test_the_next_run_guards_a_site_that_a_salvage_went_without` is expected to fail.
