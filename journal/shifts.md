# Shifts: a few cells rotate at a time

**Decision:** from eight cells on, the cells of whole passes work in shifts. `merge/align/visits/shifts.py` has the order, for real nodes and for both simulators. `split.shift_cells=0` turns it off in the learning simulator.
On the shipped code they gain up to 0.4 points at 1M parameters. Their main use is that a view's error no longer grows with the number of cells, which allows smaller cells.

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

## The protocol

The baton carries a `Rota`: the cells of this lap, and the visits that each cell is still owed in this round. The next lap follows from that alone, so whoever passes the baton on gets the same answer.

- **A visit's number still names its cell.** The numbers of resting cells are left out. So requests, stored batons and the rule that a cell takes each number once stay as they were, and a site with an old disk needs no history.
  The first plan was to number visits without gaps and to look the cell up in the baton. An owner would then have needed the right baton to know whose view a request meant.
- **The first two laps are wide.** The first simulator began with a shift. But only sites that are heard by 8.5% of the progress set the weight decay, which left it to two shifts. The survey of classes also took a whole round.
- **A dark cell keeps its visits.** So does one without trainers or bytes. A resting cell takes its place within a lap, and each new shift calls it again. While fewer than eight cells or no majority can work, laps are wide and the round waits.
- **Forgetting** compares the cells that join with those that have just left, so what the model learns meanwhile does not count. The same rows at a shift's first and last visit read 1.59 on `gearbox`, which was a false alarm.
  A fleet without a positive withheld loss cannot measure it, and takes no shifts. With only two shifts, the comparison is between different cells, so unlike cells can end the rounds early.
- **A cell with classes of its own rules shifts out.** The passes wait for such sites when they are absent, and one rare class hardly moves a mean loss. This is a precaution, and was not measured.
- **All cells rotate from 85% of the progress at the latest,** even inside a round, so every cell counts among those that finished.
- **A rest is no absence.** A member forgives a high loss after an absence. Had it done so after every rest, a rate that is too high would never have been noticed.
- **Resting cells wait for their turn** before they look for a dropped baton, since each look dials every cell. One member of each still looks after 1.25 wide laps, or a power cut at the end of a shift would cost a whole round's time.

A run with a parent has no shifts, since nobody has measured what it would forget.

## On the shipped code

These are single runs of the learning simulator at 600 sites, on 5 models and with 5% dead, with `split.shift_cells=0,4`. Nothing was tuned on their seeds.

| | Without shifts | With | Forgetting |
| --- | --- | --- | --- |
| `gearbox`, seed 701 | 98.46 | **98.86** | 1.25 |
| `wakes`, seed 701 | 96.85 | **97.10** | 1.07 |
| `narrow_gearbox`, seed 701 | 98.19 | 98.23 | **2.55,** which ended the rounds |
| `gearbox` from its initial weights, seed 811, with 128 rows a visit | 98.17 | **98.54** | 1.20 |
| The same with 64 rows | 96.89 | **97.28** | 1.15 |

## What it costs

| | Without shifts | With |
| --- | --- | --- |
| Passes that 5 models pay for, at 600 sites and 50M, by `experiments.visits.spending` | 896 | 879 |
| Passes in the fault simulator, at 108 sites in 18 cells and 50M, on seed 1 | 411 | 396 |
| Its mean visit; its median; its longest | 173 s; 177; 272 | 172 s; 141; 384 |

The loss is the fine change of the first wide lap. The second row has shifts of five laps, which pay for a fine change less often. Both rows assume the twin's sizes of 2.6 and 0.76 times the usual change.

Short shifts cost more. With 14 laps and shifts of three, the same count gave 309 passes for 375, of 350 planned, which `status` would have called cut short. So a plan of under 28 laps has no shifts.

**On real nodes,** 32 sites in eight cells made 650 passes of 624 planned on `tiny`, with 81 or 82 for each cell. They took one round of shifts, and then went wide. All ended with one model, within their budgets, and `verify` passed.
In a second run, one cell was cut off for 20 s in its shift, two sites came back with old disks and one with an empty disk. The round waited and went on, and the fleet made 475 passes of 376 planned. It scored 91.5, where the calm run, on more bytes, scored 91.1.
In the fault simulator, 53 seeds of random faults with shifts of two broke no promise.
With 64 sites, 15% offline in spells of ten minutes and 5% dead, one run made 194 steps with shifts and 196 without. With shifts the visits took 7% longer and the passes 9% more bytes. Shifts of about four laps explain part of that, and no run in weather had 600 sites.

**Tests.** `tests/merge/test_shifts.py` and `tests/simulator/test_shifts.py`.
