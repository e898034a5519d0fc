# Moderate spikes, or a smaller unit, lost an absent fault

**Found by** the work on [bug 111](bug-111-fault-forgotten.md), which left both open. [The table of months](table-of-months.md) showed them to be worse on real nodes.

| Month, without rows of the blade fault | Its recall in 0.9.0, from 99 | `verify` | Now |
| --- | --- | --- | --- |
| Healthy spikes of 12 to 24 spreads in its sensor, in 3% of the rows | 0 | Failed | 99 |
| Another sensor in a unit that is 10 times smaller | 7, and 30 for a fault with rows | **Passed** | 99 |

## Spikes

**Cause.** A healthy row far beyond a fault pushes its odds down with a long lever. Made rows pulled back with a fixed weight, under a bound that left such rows out.

**Fix** (acb54aaa). A site measures that push by the parent's odds on those rows. In proportion, a made row that has lost half of its odds is held up to 32 times as hard, and the bound grows.

One run each at one site, where the fault lies 3 spreads out and the parent has 98. The first two rows had spikes of varying size around those figures.

| Design | Spikes at 7 | At 9 | Flags, at 45 |
| --- | --- | --- | --- |
| Before | | 81 | 80 |
| Only the looser bound | | 72 | 84 |
| A floor of 8 times the weight, always | | 88 | Over 93 |
| A floor by the push | 83 | 94 | 98 |
| That, and the looser bound | 92 | 97 | 98 |
| **Shipped:** that, with the floor up to log odds of 8, for 3 | 95 | 95 | 98 |

The fixed floor also cost other classes 4 points in a month without spikes. Since these runs, only log odds beyond 8 count as a push, so that a new way of running makes none.

**Cost.** Fewer spikes are learned as healthy: none in the last column, where all had been. Every score shows that, and none showed the lost fault.

**What failed.** To teach far spikes too, we added copies of them that were drawn in to log odds of 50 to 600. Three runs of four then raised no alarm on spikes, but the fault lost 5 to 36 points.
`test_healthy_rows_with_such_spikes_raise_no_alarm` is still expected to fail.

## Units

**Cause.** A wider column kept its parent's scale if 2% of its rows still lay in the old range. After a change of unit, that holds for any column that comes near 0.

**Fix** (2b8c202d). Those few rows count only if the column's mean has moved, in its own spreads. A unit leaves that alone.
A column that mostly reads 0 is exempt: an independent test showed that glitches of 999 there passed for a unit, and lost a fault. A new unit in such a column still goes unnoticed.

**Cost.** A column around 0 that is truly 8 times wider in most rows has the same bytes as a new unit, and is again taken for one, as in 0.8.0.

**Tests:** `test_spikes_that_lie_beyond_an_absent_fault_do_not_drag_it_down`, `test_a_classifier_notices_a_unit_that_is_twelve_times_smaller` and the one after it.
