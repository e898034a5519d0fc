# A class that no made row reached was not kept

**Found by** [the work on classes without rows](classes-without-rows.md).

**Cause.** After 128 futile tries a class counted as a spare output. So its odds were no longer held on real rows either, which needs no made row.

**Fix.** A class of which the parent's file records 32 rows or more is never spare. Made rows also move a code's encoding where it enters by `einsum`.

| Recall of an absent fault, on two seeds | Before | After |
| --- | --- | --- |
| It shows in readings, and no row is moved | 0 to 2 | 97 to 99 |
| Only a code that multiplies shows it, and no row is moved | 63, 68 | 94, 100 |
| Only a code that is added shows it, and no row is moved | 93, 81 | 84, 80 |
| That code enters by `einsum`, and rows are moved | 83, 80 | 100, 100 |

**Tests:** `test_a_recorded_fault_is_kept_although_no_made_row_reaches_it` and the next in `tests/learning/test_retention.py`.

**Cost.** Steps stay slow for as long as such a class is scarce.

**Left.** A plain file has no record. And nothing can check such a class, so `verify` says that nothing is known of it.
