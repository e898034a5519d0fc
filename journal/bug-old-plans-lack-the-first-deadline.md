# A plan of 0.2.1 could still wait for ever for full disks

**Found by** a reading of the fix for bug 51, and then shown in the simulator.

**How it showed.** Two full disks beside two sites with nothing to store held up the merge, under a plan without `own_fault_deadline_s`.

**Cause.** Such a plan fell back on the second deadline, which is set only once half of the remaining sites have stored.

**Fix.** Translating a plan gives it the planned storing deadline as its first one. Its digest is of the stored text, and stays. Plans of 0.3.0 have their own.

**Test.** `test_full_disks_hold_nobody_up_under_a_plan_with_no_first_deadline`.

**Cost.** None.
