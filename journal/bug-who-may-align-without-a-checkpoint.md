# A lost disk shut a sound site out of aligning, and let a refused one in

**Found by** an independent test of the merge under faults.

**How it showed.** A site with readings of 1,500 ± 200 lost its disk after the average. It gave no more gradients or scores, and the model fell from 89.1 to 69.9. In another fleet a site that logged MW for kW was excluded, lost its disk, and then shaped and judged the correction.

**Cause.** The verdict on a site's readings lived only in its checkpoint. Without one, it was let in if its readings were about standard. In a fleet with raw units, that is just when they are wrong.

**Fix.** Such a site asks the average's manifest (`trainer/aligning/admission.py`). A contributor is in, and one that was excluded for its readings is out. Any other is in only if its readings and the fleet's are both about standard.

**Test.** `tests/trainer/test_admission.py`.

**Cost.** None. A sound site with raw readings that missed all of training still adds no gradients.
