# A parent's false alarms could not be unlearned

**Found by** an independent test of fine-tuning. Faults had become five times rarer, and the machines ran in two new healthy ways. The model scored 78, like its parent, where plain fine-tuning scored 99.

**Cause.** Real rows of other classes were held to the parent's odds for a kept class, up to log odds of 3. Most of its false alarms were less sure than that.

**Fix** (acb54aaa). They are held only up to -3 once two things show that the rows have changed. The parent is surely wrong on some, and its false alarms are over half of the share that the class is recorded to have had.
Without a record, the class must have 32 rows now, so that the scorecard sees both sides. Nor is such a class kept if the parent finds under a quarter of its rows.

One run each, of 400 steps at one site:

| Real rows are held up to log odds of | Healthy rows, from 72 | Three faults, from 94 to 96 | Another task: an absent flag that overlaps a second, from 73 |
| --- | --- | --- | --- |
| No keeping | 100 | 74 to 79 | |
| 3, as before | 72 | 94 to 95 | Over 68 |
| 0 | 93 | 92 to 94 | |
| -2 | 98 | 91 to 93 | 26 |
| **Shipped:** 3 or -3 | 98 | 91 to 93 | Over 68 |

So no fixed limit serves both. Where classes overlap, the false alarms are the price of the recall. That parent had none beyond log odds of 3 in 8,000 rows, and the other had 0.5 to 5%.

**Costs.** Faults that overlap the new healthy rows lose up to 8 points. A head that was trained for other classes still holds some of them down: one had 12 after those 400 steps.
A parent that was trained to count all classes alike has more false alarms than its shares explain, so it may be freed too soon. That was not measured.

**Tests:** the two on a new healthy way of running in `tests/learning/test_months.py`, of which the second is expected to fail.

## Without gossip

A tester once saw a new class stay at a recall of 1.6 with gossip off. Three months of [the table](table-of-months.md) did not repeat that on 0.9.0. By reading, a site without gossip takes any class that it lacks for absent, and holds it down if made rows reach it.

Reading the fleet's classes from the average's manifest was tried, and undone. That record takes a loop's integer flags for the classes 0 and 1, so an absent flag 0 seemed common, and the table lost it: 99 to 40. The record must be mended first.

## Further tries

These were for three open bugs: the overlap above, a new fault that is learned worse while another is kept, and spikes that are taken for a kept fault. One run each, of those bugs' tests:

| Change | Healthy rows, from 69.4 | The fault that overlaps, from 94.5 | A new fault: 96.5 without keeping | Spikes called healthy |
| --- | --- | --- | --- | --- |
| **Shipped** | 97.9 | 87.7 | 93.2 | 0 |
| Made rows aim 3 higher, for 1 | 97.7 | 87.7 | 92.5 | 0 |
| Keeping weighs 0.4, for 0.14 | 96.1 | 90.3 | 93.0 | 0 |
| It weighs 0.05 | 98.7 | 85.0 | 93.7 | 0 |
| Its gradient is bounded at 0.3, for 0.75 | 98.0 | 87.6 | 93.6 | 0 |
| A third of the defence against a push | 98.0 | 87.6 | 93.7 | 0 |
| Its part that opposes the task's gradient is removed | 98.4 | 86.3 | 94.2 | 0 |
| No resistance to spikes | 98.0 | 87.5 | 93.2 | 0 |

None shipped. In the overlap each only moves the threshold: 2.6 points of a fault in 1% of the rows cost 1.8 of the healthy 97%, which leaves accuracy about 3 below plain training.
The projection passes the new fault's test by taking more from the overlapping one than it gains.
