# One death in twenty threw away a gain on rare faults

**Found by** an independent test of the seal's guard, at 0ace013; 3b4e7ea has it too. With 1% of faults, the fleet kept a balanced accuracy of 92.3, and sealed 96.4 without the death.

**Cause.** The [guard for absent sites](bug-absent-site-is-unlearned.md) asked for 0.8 point of plain accuracy, which an average of 99.8 cannot gain.

**Fix.** The larger of the gains in accuracy and in balanced accuracy counts, if at most a tenth of the weight is away.
My first try had no such limit, and failed `test_healthy_judges_cannot_vouch_for_an_unseen_site_that_may_have_all_the_faults`.

**Test.** `test_a_gain_on_rare_faults_can_make_up_for_one_dead_site_of_twenty`.

**Cost.** Balanced accuracy rests on few rows, so a lucky draw can now outweigh one absent site of ten. The candidate must still beat the average.
An R² of over 99.2 still cannot gain enough in such a fleet, however much the error falls.
