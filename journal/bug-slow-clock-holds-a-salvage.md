# One slow clock held up a salvage

**Found by** an independent test of the operator's tools. It was a regression of 8a19fc7a.

**How it showed.** A salvage's nodes started after its cutoff, with one clock of four 140 s behind. All followed that clock, and took 139 s for 27. `status` blamed the right clocks.

**Cause.** [A site without a step](bug-clocks-end-an-untrained-run.md) takes the slowest plausible clock rather than pass its cutoff. A salvage's sites report no steps at their first start.

**Fix.** A salvage follows the median, since it has no steps to gain. The same case now takes 26 s.

**Test.** `test_only_a_site_that_could_still_train_waits_for_the_slowest_clock`, which fails without the fix.

**Cost.** None.
