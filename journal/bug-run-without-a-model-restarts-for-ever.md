# If every site was excluded, the unit restarted the nodes for ever

**Found by** an independent reading of the manual against the unit.

**How it showed.** Nodes and loops exited with 1, as after a crash, although the run was over.

**Cause.** That end had no status of its own.

**Fix.** It is 4, after which the unit starts nothing. A loop that does not catch the `RunFailed` exits with 4 too.

**Not chosen.** 3 tells scripts that there is a final model. 2 would need no new unit, but blames the input, and ends a rehearsal before its report.

**Tests.** `tests/ops/test_nobody_contributes.py` and `test_and_ends_with_a_status_after_which_its_unit_does_not_start_it_again`.

**Cost.** The unit must be installed again. Bundles of 0.8.0 record no digest of theirs, so `provision` moves it to `unlisted/` once, edited or not.
