# Sites that restarted in the passes fell silent with over half of their budget left

**Found by** the simulator: `--whole --churn`, seed 32002215, in which each site loses power every few minutes.

**How it showed.** No site ever got a final model. All had spent about 13 of 32 MB, and were in [the pause that saves bytes](bug-restarts-run-dry.md).

**Cause.** A start counts as costly once half of aligning's bytes are gone. A site that starts does not yet know that it is aligning, so it held back the commit's bytes, which it had already spent. Nearly every start in the passes was costly, and the pauses grew until no cell had a quorum.

**Fix.** Bytes spent on passes show that the commit is paid for.

**Test.** `test_a_site_that_restarts_in_the_passes_does_not_count_its_commit_twice`. The seed now finishes.

**Cost.** Restarts can forfeit up to half of aligning's bytes before they pause, as was intended.
