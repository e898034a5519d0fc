# A warm month forgets the cold

**Found by** an independent test of monthly use, in which false alarms in the cold rose from 0.1% to 7.8%. It is open.

**Cause.** No row of this month holds the model where the readings are cold, and only scarce classes are kept. The default optimizer's steps keep their length however little is left to learn.

One run each, of four simulated sites. The accuracy is over all weathers, where the parent has 98.7:

| Training | Steps | Accuracy |
| --- | --- | --- |
| **Shipped** | 256 | 94.0 |
| **Shipped** | 1,024 | 86.4 |
| A third of the rate | 1,024 | 98.0 |
| Adam at 0.003, on the pooled rows | 1,024 | 98.5 |

**Tried:** a third of the rate after a parent, as whole passes have. It mends this case, but [a new class with few rows](bug-month-ends-below-its-parent.md) is then hardly learned in a short run: 73.1 for 77.2. So it was not shipped.

**Left to try.** A rate that falls with the run's number of steps might serve both. It needs [the table of months](table-of-months.md) run again.

**A lead.** With a `heldout()` of cold, healthy rows alone, those fell from 99.8 to 63.5 in 256 steps. A plain file's scales are measured on `heldout()`, so warm readings may then also pass for a new unit. That was not traced.

**Test:** `test_a_warm_month_keeps_what_the_parent_knew_of_the_cold`, which is expected to fail.
