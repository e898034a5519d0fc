# After a power cut, whole passes stood still and named no wait

**Found by** a test of whole passes, and repeated in the simulator.

**How it showed.** All sites restarted in a visit. For three to four minutes nothing moved, and no `status` had a wait.

**Cause.** The baton was dropped, and is looked for only once it is overdue. A site that had had no visit since it started never counted as waiting.

**Fix.** Such a site names that wait after four visits' time.

**Test.** `test_the_wait_for_a_baton_that_a_power_cut_has_dropped_is_named`.

**Cost.** A single site that restarts in a large fleet shows it too, until its cell's next visit.
