# `status` did not say why the average was kept

**Found by** an independent test of the core.

**How it showed.** A fleet made all of its passes and sealed no correction. `status` showed the passes and no reason.

**Cause.** A site's status held only what had cut aligning short, and nothing had.

**Fix.** It also holds `no_gain`, and `status` prints what `fetch` and `verify` do.

**Test.** `test_status_says_that_no_correction_showed_a_gain`.
