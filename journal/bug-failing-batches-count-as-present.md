# A site whose batches all failed counted as present

**Found by** `python -m simulator --whole --healing`.

**How it showed.** Whole passes went on without a heavy site whose trainer ran but gave no gradient.

**Cause.** A roll call asked only whether the trainer runs.

**Fix** (9dd2b8e4). A member says whether its last gradient failed, and then counts as absent, though it is still asked for one. When a hold asks whether it is ready, it takes a gradient that goes to nobody.

**Test.** `test_whole_passes_wait_for_a_heavy_site_whose_batches_fail_for_a_while`.

**Cost.** A site whose batches fail for good is waited for like a dead one.
