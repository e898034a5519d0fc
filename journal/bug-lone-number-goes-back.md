# A rescaled number outside the model went back at a restart

**Found by** a review of [the refusal of unsaved parameters](constraints-are-stated.md#parameters-outside-the-model).

**Cause.** A rescaling showed as one factor for several values, and a lone number has no other.

**Fix.** Its factor is compared with that of the step before. One that is set to the same or to a random value each time still begins anew, and is not refused.

An independent test found that one which is reset and then takes several steps a batch was refused. Its value is now compared with that at the last batch's start, and not at the last step's.

**Tests.** `test_so_is_a_lone_number` and `test_a_lone_number_that_begins_anew_each_time_is_not_refused`.

**What has no fix.** A number that is multiplied by another factor each time has the values of one that is drawn anew.
