# A constraint that acted less than once in 16 batches did not hold in the correction

**Found by** [an independent test of own loops](bug-constraints-in-the-passes.md). A clamp after every hundredth step left negative weights in the final model.

**Cause.** A loop was tried for two periods of at most 16 batches, since it is tried before every pass. And after its first 64 batches it was watched in only one of 64, so a longer period was never measured.

**Fix.** A checksum of each tensor shows in every batch whether the loop wrote it, and so gives each tensor a period. Those of up to 1,024 batches are waited for at each hand-over and before each score,
and not in the passes. Checkpoints keep the periods.

**Tests.** `test_a_clamp_that_runs_rarely_holds_too` and `test_a_rare_clamp_holds_beside_a_frequent_one_and_costs_the_passes_nothing`.

**Cost.** Four checksums of the weights in each batch of an own loop: 3% to 17% of a step of three MLPs with batches of 32, on one busy core, and two waits more for a GPU.
Sums in 64 bits cost 30% to 65%. A loop that writes its weights rarely gets up to two periods of batches at each hand-over and score.

**What no trial can show.** A rare constraint that training did not reach twice, or one with a still longer period (`test_a_clamp_holds_however_rare_it_is`). Of two on one tensor, only the more frequent is seen.
