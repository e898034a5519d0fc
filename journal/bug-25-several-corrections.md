# Bug 25: the manifest listed several corrections

**Found by** the independent audit: `align-running-low`, seeds 5207 to 5209, which is [finding 17](audit.md#aligning).

**How it showed.** Aligning reached its byte limit as connections broke. Sites ended on different totals, and two or three corrections were averaged. The manifest named each.

**Cause.** Each site put its own last correction into its contribution, and nothing made sites agree on one.

**Fix.** No contribution holds a correction now. The fleet [seals](seal.md) one or none, after [the average](merge-order.md).

**Cost.** One more decision, which took 0.001 and 0.025 models a site in two runs of 12 sites. A fleet that runs low may keep its average: see the audit's finding 26.

**Test.** `test_of_two_models_from_a_split_the_better_is_sealed`. The audit's `sealed_once` checks every record for it.
