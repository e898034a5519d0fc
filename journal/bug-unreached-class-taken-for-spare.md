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

## After a plain file: tried and undone

A plain file has no record, so its class still passes for spare. 24096c83 held any class without rows on real rows if the parent had no record at all. It is kept as `experiments/forgetting/plain-file.patch`.

| One run each | Before | After |
| --- | --- | --- |
| Two absent faults that no row is moved to | 0, 0 | 97, 99 |
| Three classes with new patterns, beside a spare output | 97.0, 94.7, 96.0 | 97.8, 95.0, 96.0 |
| A new class in that output, at one site of four, on two seeds: balanced accuracy | 77.2, 77.1 | 77.2, 76.7 |
| The same without gossip | 71.9, 71.9 | 72.2, 72.1 |

**Why it was undone.** An independent test gave it a plain file with 32 outputs for 8 classes. It shipped 83.0 and 81.7, for 86.4 and 86.9 before, and `verify` passed. Runs that time bounds made 40% fewer steps, and lost 2 to 3 points.
`test_a_spare_output_soon_costs_no_more_work` had been changed to allow for that. The fix also only put the loss off by a month, since that month's model records no rows of the class.

**Untried.** Holding such a class only where the parent's odds of it are not tiny. A record that says that it began with a plain file, which changes plans and manifests.
