# A site whose code failed on every row slowed every pass

**Found by** the audit's `align-trainers`. It is a regression of [the search for bad rows](bug-96-bad-rows.md).

**How it showed.** With three such sites among ten on two cores, a pass took 1.9 s where the plan has 0.3, and there was no seal in the audit's time.

**Cause.** In each pass such a site searched eight batches, with 33 attempts each. Two of them took 26,000 gradients each, where a sound site took 860.

**Fix.** After a gradient has failed wholly, a site searches one batch a pass until one works. Searching none would keep out for good a site that has a bad row in every batch.

**Test.** `tests/passes/sketched/test_broken_site.py`.

**Cost.** A site of which most batches are wholly unusable misses more passes.
