# A warm month forgets the cold

**Found by** an independent test of monthly use, in which false alarms in the cold rose from 0.1% to 7.8%. [Kept rows](kept-rows.md) have since mended it.

**Cause.** No row of this month holds the model where the readings are cold, and only scarce classes are kept. The default optimizer's steps keep their length however little is left to learn.

One run each, of four simulated sites. The accuracy is over all weathers, where the parent has 98.7:

| Training | Steps | Accuracy |
| --- | --- | --- |
| **Shipped** | 256 | 94.0 |
| **Shipped** | 1,024 | 86.4 |
| A third of the rate | 1,024 | 98.0 |
| Adam at 0.003, on the pooled rows | 1,024 | 98.5 |

**Tried:** a third of the rate after a parent, as whole passes have. It mends this case, but [a new class with few rows](bug-month-ends-below-its-parent.md) is then hardly learned in a short run: 73.1 for 77.2. So it was not shipped.

**Tried second: a rate that falls with the run's length, down to a third.** The loss follows the rate times the steps. The weights move by half of their length, and gain nothing on the warm rows. Averages, on three seeds:

| Steps | The whole rate | A lower one |
| --- | --- | --- |
| 512 | 88 to 93 | 97, at 0.6 of it |
| 1,024 | 81 to 85 | 96 to 97, at a third |
| 2,048, the default | 79 to 84 | 91 to 92, at a third |

So a third only puts the loss off. It costs four sites little, but a larger fleet that has much to learn loses over 2 points. One run each:

| | The whole rate | A third | Each step pulls 0.5% of the way back | 2% |
| --- | --- | --- | --- | --- |
| The warm month, 1,024 steps | 83.3 | 97.3 | 97.9 | 98.8 |
| Few rows and nothing new, from 95.7 | 91.8 | 93.1 | 94.7 | 95.1 |
| A new class in 17 rows | 77.8 | 77.7 | 74.8 | 71.7 |
| A new class in 2% of the rows | 93.6 | 93.2 | 91.0 | 84.6 |
| A poor parent, from 66.8 | 95.6 | 95.1 | 95.1 | 92.4 |
| `turbine` from 60.5: 4 sites, 2,048 steps, the final model | 67.1 | 69.4 | | |
| The same: 24 sites, 1,024 steps | **87.8** | **85.2** | | |

**Tried third: that pull towards the parent.** It keeps the cold, and costs a new class 10 points of recall or more. Neither shipped.

No other part of the optimizer is the cause. Without clipping, the class prior or the correction of drift, or with larger steps for biases, it scores 76 to 87. Ten times the damping gives 90, and none 66 to 70.

**Left to try.** A quarter of the way from the parent to the average scored 97.7 on the cold and 99.1 on the warm. Sites would have to show that going back costs none of their rows, which [failed for the whole way](bug-month-ends-below-its-parent.md).

**A lead.** With a `heldout()` of cold, healthy rows alone, those fell from 99.8 to 63.5 in 256 steps. A plain file's scales are measured on `heldout()`, so warm readings may then also pass for a new unit. That was not traced.

**Test:** `test_a_warm_month_keeps_what_the_parent_knew_of_the_cold`.
