# Rows train and are scored as they are

**Decision:** no row is changed. Scales come from each column's usual values, with bounded room for far ones. Far targets are refused until the
fleet file has `target_range`. This replaces the screen of [bad cells and bad sites](bad-data.md), whose panel stays.
[Huge spikes](huge-spikes.md) has since changed the clipping, and the exclusion for a dead sensor.

## The problem

The screen pulled in far features and dropped rows with far targets, in training and in judging. The shipped model met raw rows. So a real, rare
set point gave an R² far below 0, real losses of rare stops gave 23, and the withheld score said 87 or more. Each fix moved the error, since a
fault and a rare truth can hold the same bytes. With only the judging put on raw rows (e0ed274), a test's withheld score of over 95 became -13,000,000.

## How wide a scale

I expected the usual readings' own spread to be best, as it was in a review's trial with Adam. With the default optimizer it is not.
One MLP, 2,048 steps, one seed, and a feature that explains half of the target. Cells give R² on the rows without a far value, and on all rows.
The columns are how many times the usual spread is widened.

| Far values | 1 | 4 | 8 | 16 | 32 | The plain spread |
| --- | --- | --- | --- | --- | --- | --- |
| A code 330 spreads out, in 2% | 97.8, 94.1 | 99.5, 97.6 | 99.9, 98.0 | 99.9, 98.0 | 99.9, 98.0 | 99.9, 98.0 |
| in 20% | 98.5, 78.4 | 99.8, 79.8 | 99.9, 79.8 | 99.9, 79.8 | 99.8, 88.3 | 46.0, 45.8 |
| in 80% | 96.3, 18.6 | 99.6, 19.3 | 99.3, 19.1 | 99.3, 19.2 | 46.2, 46.0 | 46.2, 46.2 |
| 3,300 out, in 2% | 90.1, 86.6 | 98.9, 96.8 | 99.8, 97.9 | 99.8, 97.9 | 99.8, 97.9 | 46.1, 46.0 |
| in 20% | 24.5, 19.3 | 57.9, 46.2 | 80.5, 64.3 | 99.5, 79.4 | 99.8, 79.7 | 46.0, 45.9 |
| Spikes about 1,000 out, in 2% | 99.5, 97.6 | 99.9, 98.0 | 99.7, 97.9 | 99.8, 97.9 | 99.9, 98.0 | 46.3, 46.2 |
| A real state 500 out, in 2% | 97.5, 92.4 | 99.7, 97.2 | 99.8, 97.3 | 99.8, 99.5 | 99.9, 99.9 | 99.9, 99.9 |
| 5,000 out, in 2% | 58.5, 44.4 | 98.3, 95.1 | 99.3, 96.8 | 99.7, 97.2 | 99.8, 97.3 | 99.9, 99.9 |

A far value is learned once it lies about 10 spreads out, and the usual readings survive being narrowed about 32 times. So the mean is the usual
one, and the spread puts the far values at 10, but widens 32 times at most, and by no more than 1 + 1,000 times their share. One cell moves nothing.

What lost:

- **The plain spread, held to 32 times the usual.** With a code 43 spreads out in 80% of the rows it gave 63.5 on all rows, where the rule above gives 66.5.
- **Beginning with the plain spread and narrowing it** over 10 to 50% of training. It changed the score on all rows by under a point in five cases of six.
- **Quartiles in place of the 5% that are trimmed** were not built. A pitch angle that rests in 78% of the rows would count as far in the others.
- **A squashing layer** would serve both kinds of row, but the shipped model would no longer be the user's own class.

**No scale suits a frequent code that is hundreds of spreads out.** The default optimizer then learns the other rows, and predicts about the mean for those with the code.
`plan` and `doctor` still refuse a usual error code in 3% of the rows that would widen its column over 256 times. The test is now the loss's slope by those cells,
so it holds for any first layer, and accepts a model that squashes its inputs. In a run, a site with such readings that most others lack is excluded by name.
Letting it train, with a code 200,000 spreads out in 75% of its rows, cost the sound rows of five real nodes 8 points.

## Targets

Nothing tells a counter's reset from the losses of a rare stop ([tried before](bug-rare-real-targets-dropped.md)), so the user says which are real.

- **The range is in each bundle's settings, and not in the plan.** A site that meets far targets in the run can then be mended without a new run.
- **Such a site stops, and its node stays.** A warning alone would let 4% of faults ruin the model. Stopping needs 3 far rows and a share of 0.1%, so one bad cell in a long stream does not empty a fleet.
  A value must also be far within its own batch, or the first morning of a log in order of time would stop the site.
- **`plan` and `doctor` trim quartiles,** and so find faults of many sizes in up to a quarter of the rows. A false alarm there costs one line.
- **No column of many targets counts as narrower than the median one.** Without that, 41 of 60 sites of `wakes` were refused, where a turbine is rarely in a wake.
- **Rows keep their numbers,** and are left out batch by batch, as rows with gaps are. So the withheld rows stay the same when the range changes.
- **A loop's batch keeps its size:** its other rows take the empty places. Loops count on that size, and BatchNorm refuses a lone row.
- **A masked target is not far.** The loss's slope by it is 0. A loop's own mask cannot be seen, and needs `"any"`.
- With a range, the targets' scale is the plain one, since the model must reach them. Far error codes never count in it.

## Loops

A task's recipe clips every gradient, and a loop may clip none. So a loop's gradient is clipped if its batch holds a far value, to 8 times the lower quartile of the last 32.
Other batches, and sites without far values, are left alone. With one cell of 999999 among 1,900 rows, Adam scored 99.8 with it and -220 without. Plain SGD scored 97.1, and without it did not finish.

## Judging sites

A site is judged by its usual values. One at which a rare state is frequent, and so usual, does not vote on the scales. It is not excluded unless it also reaches over 6 times as far as
the others do with their far values. Excusing such a site had once let a broken sensor blind the fleet, which losing its vote prevents.

A refused site used to drop its steps at every restart, in case its data was mended. It now measures 32 batches anew, and starts over only if they differ from its profile.

## Results

`pytest -rP tests/learning/test_dirty_data.py`: four simulated sites, 768 steps, the average without aligning. R² on raw rows, beside plain PyTorch with the better of two standardisations.

| Data | Fleet | Centralized |
| --- | --- | --- |
| Sound | 100.0 | 100.0 |
| 999999 in 0.1% | 99.1 | 99.8 |
| -9999 in 2% | 97.5 | 97.6 |
| 999 in 10% | 93.6 | 90.0 |
| -9999 in 20% or 80% | Refused | |
| A code 43 spreads out in 80% | **66.5** | 71.1 |
| Spikes in 2% | 97.6 | 97.7 |
| Real set points in 2%; and in 8% at one site | 99.2; 98.8 | 99.6; 99.9 |
| Real far targets in 2%, with `"any"` | 99.6 | 99.9 |
| Faulty targets in 4% or 20%, with a range | 100.0 | 100.0 |
| -9999 in 10% of one site's wind | 97.5 | 97.4 |
| -9999 in 70% of one site's column that does not matter | **81**, and over 98 on the other rows | 100.0 |
| A site in watts, which is excluded | 100.0 | 100.0 |

On four real nodes with aligning, sound held-out rows scored 99.9 with spikes in 2%, and 99.9 with 999999 in 0.2% and faulty targets in 4%, for a task and for a loop with Adam.
