# Bug 5: the manifest did not say what was in the model

**Found by** a review of the design at edf8ae2.

**How it showed.** Nothing failed. A site could be in the model in part or twice, an excluded one was there in full, and the listed weights made no difference.

**Cause.** The sites' work was really averaged in the preview before the passes, which nobody saved or listed. The guarded commit came last, and averaged copies of one tuned model.

**Fix.** The commit comes first and takes each site's own model. The passes start from its result, and the fleet [seals](seal.md) one correction, whose shapers the manifest lists.
[The order of the merge](merge-order.md) has the two designs that failed before it.

**Cost.** The final model is the average plus that correction. Trainers must stay until the seal, and restarts at the very end find fewer bytes. The same page has the figures.

**Tests.** `test_the_average_is_that_of_the_sites_own_models_and_passes_are_no_steps` and `test_a_site_that_died_before_the_average_has_not_shaped_the_correction`.
