# A fault that is logged as a flag of 0 was forgotten

**Found by** a tester of next month's run. One of seven flags was 1 while all was well, and its fault did not occur. Its recall fell from 89 to 0, and nothing said so.

**Cause.** The census counted only rows in which a flag is up, so a flag that was never down was not scarce.

**Fix.** Flags get a second, mirrored matching, with negated logits and its own random draws. It does nothing until a flag is down in under 32 rows of the fleet, under one in 10,000, or far fewer than the parent's record shows.
No message changed: the fleet's share of such rows is what the gossiped counts leave. A site corrects that by its own missing labels, and by its own rows of a target that varies.

Such flags had a second fault. If the first batch had only the healthy flag up, its rows summed to 1, and the labels were read as one-hot for the whole run. They are now read again at a batch that has one column up throughout, and a second beside it.

| Recall of the absent fault | Parent | Before | Now |
| --- | --- | --- | --- |
| The tester's four real nodes | 89 | 0 | 93 |
| One site: plain, with missing labels, smoothed | 98 | 61, 64, 0 | Over 93 |
| One site, whose first batch passes for one-hot | 98 | 90 | Over 93 |

**Cost.** While flags are scarce in both ways, a step does the work of keeping twice. Other runs with flags kept their bits in 8 short runs.

**Still open.** A file records a flag's share to within a factor of 1.4, so it cannot say how often a flag near 1 was down. Such a fault is not kept while it has 32 rows and one in 10,000. With 150, 600 and 1,500 rows in 300,000 it fell from 98 to 89, 92 and 95, where a flag of 1 kept 98.
Taking it for a class without a record would keep it, but would slow and hold back every run whose flag is usually up and has not changed. Nor do the seal's made rows try a flag's being down.

**Tests:** `tests/learning/test_retention_of_labels.py`.
