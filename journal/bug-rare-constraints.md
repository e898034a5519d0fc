# A constraint that acts less than once in 16 batches does not hold in the correction

**Found by** [an independent test of own loops](bug-constraints-in-the-passes.md). A clamp after every hundredth step left negative weights in the final model.

**Cause.** A loop is tried for two periods of at most 16 batches, since it is tried before every pass. And after its first 64 batches it is watched in only one of 64, so a longer period is never measured.

**Tried, and taken out again.** In 5a6ecaa a checksum of each tensor showed in every batch whether the loop wrote it, and so gave each tensor a period. Those of up to 1,024 batches were waited for at each hand-over and score.
That held the clamp, for 3% to 17% of a step of small MLPs. But [other rare writes](bug-rare-writes-taken-for-constraints.md) are more usual than rare clamps, and it stalled or undid the correction for them.

**Test.** `test_a_clamp_that_runs_rarely_holds_too`, which is expected to fail.
