# A quiet spell in `site_heldout()` made aligning unlearn the faults

**Found by** an independent test of task files.

**How it showed.** Training rows were 30% faults, and each site's held-out rows had none. The final model found 48% of the faults where its average found 78%, and the summary showed a gain.

**Cause.** The loss was adjusted towards the held-out mix whenever that differed from the training mix in the same way at all sites. It was meant for tasks that score more classes than a site sees, and also fired for fewer. The seal weighed classes by the same mix.

**Fix.** A site counts as differing only if its held-out mix has the higher entropy, and holds the classes of nine tenths of its training rows. `tiny`, `turbine`, `vibration`, `alarms` and `gearbox` are adjusted as before, at 6 and 12 sites.

**Test.** `test_rules.py::test_held_out_rows_of_a_quiet_spell_or_of_a_breakdown_do_not_adjust_the_loss`.

**Cost.** None found.
