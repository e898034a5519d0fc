# A fleet that first measured late pulled in a code that all sites have

**Found by** an independent test of the operator's tools, at 105ad6b.

**How it showed.** A run of 0.3.0 had 999 in a fifth of one feature's rows, and was upgraded at 45% of its training. R² fell from 93 to -75,283, and was reported as 98.5.
A fleet whose trainers all start after the first quarter takes the same path.

**Cause.** A code passed only in the first quarter, since later profiles must not move the fleet's scales. But where all profiles are late, they do decide the scales.

**Fix.** A site's first batches make room for a code unless it knows of an early profile. And after a checkpoint that has no screen, codes pass in aligning and in a salvage too, as they did in its training.
The upgraded run scores 94.5.

**Tests.** `test_a_fleet_that_first_measures_late_in_the_run_trains_on_its_code`, `test_a_code_that_passed_in_the_stuck_run_passes_in_its_salvage`.

**Cost.** A late site that has met nobody, and whose dead sensor has a near code, now measures twice, as an early one does.

**Still open.** A late site that knows of an early profile pulls in the code that the others train on.

**A later cost.** An independent test found that late sites with a failing sensor now train on its code at first, as punctual ones do. R² was 92 where 105ad6b has 96, and a very late site is excluded.
The ruined models were worse, so the fix stays.
