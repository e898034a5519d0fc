# A disk lost just before the cutoff barred a sound site from aligning

**Found by** an independent test of the core under faults.

**How it showed.** One of four sites with raw readings lost its disk 2 s before the cutoff. It was up for all passes and gave no gradient: 73.4 for 96.6, and `verify` passed.

**Cause.** [The earlier fix](bug-who-may-align-without-a-checkpoint.md) let in such a site only if it was a contributor. Its peers' verdict was lost with the disk.

**Fix.** The site measures 32 batches on a spare model, and compares them with the scales in the average's manifest, by the panel's bounds. So does one that trained and never met a peer.
Peers' records of having mixed with it were not used: they are pooled only for the seal, and say nothing of a site that came late.

The same fleet now scores 96.8.

**Test.** `test_a_site_without_a_verdict_compares_its_readings_with_the_averages_scales`.

**Cost.** A second model and 32 forward passes, once, at such a site.

**What stays.** It is still barred if a column is 100 times quieter than the fleet's, or if raw readings reach no scaled layer, as where a loop standardises its own batches.
