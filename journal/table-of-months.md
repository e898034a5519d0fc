# The table of months

`python -m experiments.months.table FOLDER` trains a parent on four real nodes, and then second months from it. It scores the shipped files on 100,000 fresh rows, without skerry.
A month is wrong if a class loses over 5 points of recall, a target over 2 of R², or something new is not learned. It is also wrong if `verify` fails a model within those bounds, or passes one that is twice as far.

It has 88 months: 17 stories, for classes, flags or targets of mixed sizes, by a task or a loop. **Each was run on seed 0 and busy cores, and the whole table only once.** Before that, the parents had more passes than the script now gives.
CI runs one month with spikes, a new sensor, a new class, an absent one and a quiet week: `tests/rehearsal/test_table_of_months.py`.

| Code | Months | Wrong |
| --- | --- | --- |
| 0.9.0 | 23, all by a task | [Spikes, and a smaller unit](bug-spikes-drag-a-kept-fault-down.md), lost an absent fault. `verify` passed the second |
| While those were mended | 8 | A loop lost an absent flag, through [a change that was then undone](bug-parents-false-alarms-held.md#without-gossip). Two sites of a small fleet had no rows to judge by, since the script gave both months the same dates |
| bc553199 | 23 | None. `verify` failed the spoiled one, which lost 16 points. The largest other losses were 4.2 and 1.9 points, in the months with 600 rows a site |
| 0.10.0 | 3, all by a loop | None |
| 39252496 | 6, all by a loop | None. The largest loss was 0.6 |
| 824cf3b9 | All 88 | One: [`verify` passed a spoiled month](bug-verify-passes-a-fall-on-few-rows.md) that lost 10.1 points. It failed the other five, which lost 18 to 59. The largest other losses were 3.0, 2.0 and 1.9, and every new class or target had 98.8 or more |

In the first two rows, all four months with spoiled labels or targets lost 57 points or more, and `verify` failed each.

The faults here are easy to tell apart. The table says little of classes that overlap.
