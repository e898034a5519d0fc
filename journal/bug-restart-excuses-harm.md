# A restart excused harm from too high a rate

**Found by** a review of the fix of [bug 93](bug-93-steering-by-who-reports.md).

**How it showed,** in a unit test only. Half of the sites restarted between two visits, and then had nine times the average's loss. The passes did not retreat.

**Cause.** A site that returns is compared with the model that it came back to. A new trainer did not know its last visit, and took all visits so far as missed.

**Fix.** The steering records each site's last visit, and tells members the longest recent gap. A new trainer takes that as its own.

**Not changed.** A retreat still needs a quarter of the sites, and not of the weight, besides the weighted sum. One heavy site with wrong rows must not undo the passes.

**Test.** `tests/passes/whole/test_restarts.py`.

**Cost.** Two bytes for each site in the baton, until 60% of the passes.
