# One class's loss outvoted a gain of 28 points

**Found by** tracing a failure of the fleet under a partition, on 3b4e7ea.

**How it showed.** Three sites of seven were cut off through the passes, and came back just before the seal. The fleet kept its average of 40.0, though the correction scored 68.0. The judges' accuracy had risen from 42.3 to 75.9.

**Cause.** Where the loss is adjusted for each site's classes, only that loss was evidence. It has no bound, and the rows of one class that the passes never saw made it rise from 0.581 to 0.601.

**Fix.** Such a candidate also ships if its reweighted accuracy leads by 10 points plus three standard errors, taken at their largest. The 10 points are for what a site's own classes flatter. They are reasoned, and not measured.

**Test.** `test_judging.py::test_the_adjusted_loss_of_one_forgotten_class_does_not_outvote_a_far_higher_accuracy`. The case on real nodes was not run again, since it needs the heal to fall in a gap of seconds.

**Cost.** None measured. A smaller gain can still be outvoted.
