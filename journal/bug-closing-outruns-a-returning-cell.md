# The closing could end while a cell that was back caught up

**Found by** `test_a_cell_that_is_back_in_the_middle_of_the_closing_takes_its_last_passes`, which is its test, when other changes moved a probe by ten seconds.

**Cause.** Passes were held only for members of lit cells. Whether a dark one made the last passes was a race.

**Fix** (9dd2b8e4). Once one of its members is counted in again, the passes are held for those that are up and have not yet added.

**Cost.** That wait, out of the spare time.
