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

**Tests:** `test_a_fault_is_kept_although_no_made_row_reaches_it` and the next in `tests/learning/test_retention.py`.

**Cost.** Steps stay slow for as long as such a class is scarce.

## After a plain file

A plain file has no record, so its class still passed for spare. Now any class without rows is held on real rows if the parent has no record at all. Futile tries end only the making of rows, and such a class takes none of the others' weight.

| One run each | Before | After |
| --- | --- | --- |
| Two absent faults that no row is moved to | 0, 0 | 97, 99 |
| Three classes with new patterns, beside a spare output | 97.0, 94.7, 96.0 | 97.8, 95.0, 96.0 |
| A new class in that output, at one site of four, on two seeds: balanced accuracy | 77.2, 77.1 | 77.2, 76.7 |
| The same without gossip | 71.9, 71.9 | 72.2, 72.1 |

**Cost.** After a plain file with an output that has no rows, a step of a small model takes twice as long. Making rows for it throughout took four times as long, and gained nothing.
`test_a_spare_output_soon_costs_no_more_work` therefore has a recorded parent now, and the test after it covers the plain one.

**Left.** That month's model records no rows of the class, so in the next month it passes for spare. The record would have to say that it began with a plain file, which changes plans and manifests.
Holding every output without rows would slow each fleet that lists a fault it has never had. And nothing can check such a class, so `verify` says that nothing is known of it.
