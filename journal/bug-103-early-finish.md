# Bug 103: an early `finish` left no model

**Found by** an independent test of the operator's tools. A design review found the last two points.

**How it showed.** `finish`, 62 s into a run of 2 h on raw readings, excluded all four sites as never judged.

**Cause.** A site took the planned rounds as proof that it could have compared its readings. But no site has a profile before its 32nd batch.

**Fix** (ae099e5e).

- A site that has heard a peer within four rounds of an ordered end contributes, as it does without gossip. One that is cut off is still excluded. Earlier checkpoints stay in doubt, or a site in a wrong unit that died early would spoil the average.
- Sites tell `finish` whether they are ready. It asks for `--anyway` while most that answer await their verdict. It refuses while none has a step, which also ended with no model.
- Repeating a plain order once the fleet aligned made it quick, and so lost the passes. It now changes nothing. A first order during aligning has no other meaning, so it still ends aligning, and says so.
- An order that could not be noted in the observer's bundle was reported as failed. That is now a warning.

Counting 16 rounds from a site's first profile was dropped: in a plan of 32 rounds it would admit a cut-off site for half of the run.

**Tests.** `test_no_early_finish_leaves_sound_sites_without_a_model`, `test_a_fleet_that_is_told_to_finish_before_any_site_has_a_profile_contributes` and `tests/ops/test_steering.py`.

**Cost.** With `--anyway`, nobody judges a site's units. Ending the aligning that an earlier order began takes `--quick`.
