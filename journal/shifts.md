# Shifts: a few cells rotate at a time

**Decision:** build shifts into the protocol, in the form under [What to build](#what-to-build). The learning simulator has them, with `whole.shifts.width=4`. **Real nodes do not.**
In a twin at 0.6M parameters they gain 0.2 to 0.8 points, which **the shipped code has yet to confirm.** Their main use is that a view's error no longer grows with the number of cells, which allows smaller cells.

## The problem

A member takes its gradient at a view, whose error is a fixed share of what has changed since its cell's last visit. With 20 cells that is 20 steps. Rounded views cost 0.8 to 1.3 points below.
An earlier study let five cells rotate for eight laps. That gained 0.5 at 1M and 1.3 at 4M, but lost 0.7 where each site knows something of its own.

## What was tried

Each figure is one run of [the twin](size.md#the-twin) on seed 1, at 0.6M parameters, with exact gradients and 1.06 bits a weight for changes. Differences of 0.2 may be chance.

| | `gearbox` | `wakes` | `loads` | `narrow_gearbox` |
| --- | --- | --- | --- | --- |
| Exact views | 97.41 | 94.98 | 93.53 | |
| All 20 cells rotate, as shipped | 96.46 | 93.65 | 92.71 | 96.60 |
| Shifts of 5 for 8 laps | 96.89 | | | |
| The same, with one spacing for all changes, at 1.10 bits | 96.91 | 94.43 | 92.96 | **96.28** |
| **Shifts until 80% of the passes** | 96.68 | 94.40 |  | |
| **Shifts for one round,** which is 20% | | | | 96.60 |
| Forgetting in the first round | 1.15 | 0.99 | 1.26 | **1.96** |

*Forgetting* is the withheld loss of cells that join, over that of cells that leave. It tells the workload that loses from those that gain, after one round, and that round costs nothing.
So the rounds end once it passes 1.5. That bound rests on these four workloads. Ending wide may cost `gearbox` 0.2.

We expected one spacing for all changes to be better than a fine grid for joining and a coarse one for staying, since it spends bits where the error is. It was no better, so the simpler rule stays.

### Rivals that need no new order of cells

| All 20 cells rotate | `gearbox` | `wakes` | `loads` |
| --- | --- | --- | --- |
| As shipped | 96.46 | 93.65 | 92.71 |
| Without shaping | 96.36 | | |
| Without the dead zone | 96.60 | 93.19 | |
| A change overshoots by a quarter, to undo its shrinking | 96.79 | 93.28 | 92.26 |
| Views aim one step ahead | | 91.49 | |
| Four steps ahead | 96.95 | **87.44** | 92.34 |
| Eight steps ahead | 96.99 | | |
| They aim six or eight smoothed steps ahead | 97.07 | 92.79 | 92.67 |
| Five views in a cell, whose errors are independent | 96.66 | | |
| Five views, each of which makes up for the others' errors | 96.31 | | |

Aiming ahead looked like a free replacement for shifts, until it was tried on `wakes`. It loses 5.5 points there even with exact views, and aiming 0.4 steps behind loses 0.3. None of these ships.
Five views that make up for each other diverged at 0.6 bits.

### Fewer bits

On `gearbox`, with changes of 0.5 bits and views that aim ahead, all 20 cells scored 89.8 and shifts 95.9. So only shifts allow so few. But it is better to keep the bits and shrink the cells: see [half the bytes](size.md#half-the-bytes).

## On the shipped code

[The study of size](size.md#on-the-shipped-code) has the runs, with their commands and bytes.

The simulator first measured forgetting on the same rows, at the first and the last visit of a shift. That counts what the model learns meanwhile, and read 1.59 on `gearbox`, which ended the shifts after one round.
It now compares each shift's first lap with the last lap of the shift before, as the twin does. **The simulator has not run `narrow_gearbox` or `loads` with shifts,** so check the bound there first.

## What to build

`learning/simulate/whole/shifts.py` is the reference, and has no I/O.

1. A *round* cuts the cells into shifts of four or five. Each shift makes eight laps, so every cell makes the same number of visits. With under 20 laps in all, make five.
2. The baton holds the round's first visit and its laps, from which `formats.visits.cell_of` gives the cell of any visit. It also holds the change's coarseness: 0.35 for a shift's first lap, and 1.18 for its others. `owner.change_for` already takes that.
3. The last round is shortened to end at 80% of the progress, and none has under three laps. All cells then rotate, and the first of those laps is as fine as joining.
4. Members already report their withheld loss after each visit. Take the geometric mean of cells' losses at joining, without the round's first shift, and at leaving, without its last. End the rounds for good if their ratio passes 1.5. Fleets of under eight cells get no shifts.
5. A dark cell's turns go to the resting cell with the fewest visits, which then makes that many fewer in its own shift. This is not simulated: the simulator skips a dark cell.
6. A joining change has about 2.8 bits a weight, and the others 0.8. So deadlines and budgets must take a change's size from the baton. A cell rests for over 100 visits, so `Member` and the steering must count absences in the cell's own visits.
7. An owner needs only the views of the cells on shift in memory. A member has three visits' time to [choose its rows](chosen-rows.md), which is today's limit.

**Test.** `tests/learning/whole/test_shifts.py`.
