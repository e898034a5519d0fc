# One late addend let the seal take an absent site as seen

**Found by** an independent test of the core, on real nodes.

**How it showed.** Among four sites, one that alone had two classes could not reach the proposer. It missed many passes and was not asked to score. The seal shipped 78.0, from an average of 82.7.

**Causes.** [The broken link](bug-two-broken-links-slow-the-passes.md) kept it out of the passes. And any addend in the last 8 to 16 passes counted as having finished them, so the gain did not have to cover its loss.

**Fix.** A site must have added to half of the last 16. A slow one needs only one, since its addends hold the gradients of the passes between.

**Cost.** A site that dies more than 8 passes before the end counts as unseen, where that took 8 to 16.

**Test.** `test_a_site_that_adds_to_one_late_pass_and_does_not_score_counts_as_unseen`.
