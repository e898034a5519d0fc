# Spikes cost an absent fault up to 13 points, now and then

**Found by** the full test run: `test_spikes_a_new_sensor_a_new_fault_and_a_quiet_week_cost_no_class_and_verify_agrees` failed at 59647712. That test is unchanged.

**How it showed.** The month has no rows of the blade fault, and 3% of its rows have spikes in that fault's sensor. In 4 of 31 runs its recall fell from 99 to 92.5, 86.4, 86.5 and 90.2, and `verify` passed.
Nearly all misses were at high wind. It depended on the parent: simulated months from four good parents scored 96.7 or more, and those from four bad ones 90.4 to 98.0.

**Cause.** The fault is a vibration that is too high for the load. A made row got there by lowering the load as well: from a wind of 12.7 to 10.5, and from 1,580 rpm to 1,320. So nothing held the fault at full load, where the spikes pushed it down.

**Fix** (824cf3b9). A site keeps its last 32 rows that lie far beyond a kept class. A fifth of the made rows go straight towards one of them, and stop soon after the parent takes them for the class. They stand where the push acts, so they need half the resistance.

Simulated averages from the four bad parents, as means of 4 or 8 runs. The last column is the median of the fault's log odds at high wind:

| Share of the made rows, resistance, and goal | The absent fault | An old one | The new one | Odds |
| --- | --- | --- | --- | --- |
| None, 32 | 93.8 | 99.5 | 99.1 | 0.7 |
| A half, 32, as sure as other made rows | 99.1 | 98.2 | 94.3 | 8.5 |
| A tenth, 32 | 98.8 | 98.9 | 96.6 | 9.2 |
| A half, 0 | 99.1 | 98.7 | 96.3 | 8.2 |
| A quarter, 16 | 99.0 | 99.2 | 96.6 | 8.9 |
| That, only after 100 steps | 98.9 | 99.0 | 97.1 | 8.8 |
| A quarter, 16, and a quarter of the goal | 99.1 | 99.6 | 97.9 | 7.1 |
| That, with a tenth of the goal | 99.2 | 99.5 | 97.8 | 4.9 |

With the whole goal, real nodes only moved the loss: the old fault lost up to 5.2 points, and the new one had 88 to 96. Without resistance, spikes at three times the fault's distance left it 72.

On real nodes, from the parents of 30 of those runs:

| Recall: the mean, and the worst | The absent fault | An old one | The new one |
| --- | --- | --- | --- |
| Before, in the 18 runs whose lines were kept | 97.0, 86.4 | 99.3, 98.4 | 98.0, 96.5 |
| **Shipped:** a fifth, 16, and a quarter of the goal | 99.3, 99.1 | 99.1, 97.5 | 95.9, 90.1 |
| That, from 12 fresh parents at 9f7d3ebf | 99.4, 99.1 | 99.0, 97.1 | 96.5, 94.8 |

At one site, over four seeds, spikes at 7 spreads had left a fault at 3 spreads a recall of 88, and spikes in a fifth of the rows had left a new fault 71. With shares of an eighth and a quarter, those are 95 to 97 and 83 to 85.

**Cost.** In such a month of 256 steps the new fault loses 2 points, since a model that keeps the fault between healthy rows and spikes has more to learn. A month without such rows trains as before.
With the whole goal, ten runs on cores so busy that sites made 11 to 105 steps kept the fault too, and left the new one at 44 to 89. After 32 simulated steps that one has 54, for 48 before.

**Test:** `test_spikes_do_not_cost_an_absent_fault_its_rows_at_full_load`, which has 61 without the fix, from a parent's 94.
