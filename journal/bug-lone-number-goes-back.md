# A rescaled number outside the model went back at a restart

**Found by** a review of [the refusal of unsaved parameters](constraints-are-stated.md#parameters-outside-the-model).

**Cause.** A rescaling showed as one factor for several values, and a lone number has no other.

**Fix.** Its factor is compared with that of the step before. One that is set to the same or to a random value each time still begins anew, and is not refused.

**Test.** `test_so_is_a_lone_number`.

**What has no fix.** A number that is multiplied by another factor each time has the values of one that is drawn anew.
