# A stream in the order of time was measured by its first rows

**Found by** an independent test of task files, on four real nodes.

**How it showed.** Four streams of 100,000 rows came from one distribution. Three began at the rated speed and one in a calm, and that one was excluded as "far from the fleet's".

**Cause.** Scales and profiles come from the first tenth of training. Other rows are shuffled, but a stream shows only its beginning in that time.

**Fix.** A task's stream that begins with the same rows twice can be read again, and is not shuffled anew. Its batches are read a pass at a time, up to 256 MB, and given in an order that follows from the seed.
Each batch keeps its rows' order, and a stream that can be read only once is left alone, which avoids the first two failures below. The third went with the screen.
The log of the last table now scores 99.9, for 83, on four real nodes. An independent test found that a NaN in the first row turned this off, since it differs from itself. It no longer does.

**Tests.** `test_what_the_fleet_hears_of_a_stream_is_not_only_its_first_rows` and `tests/trainer/test_stream_order.py`.

**Cost.** Up to 256 MB, and each start reads that much before its first step. A model cannot carry a state from one batch of such a stream to the next.

**Still open.** A larger stream is shuffled only within each 256 MB. One that would take over a minute or a twentieth of the training time to read keeps its order, since waiting could cost all of its steps.
So does a loop's loader: the loop may carry a state from batch to batch, and nothing shows whether it does.

**Tried and undone.** In 0b151d5 and 329d9e0 a trainer without a checkpoint drew 1,024 rows from all along its stream, and showed them to the screen and the scales before its first step.
All four sites then contributed in both runs, and the average scored R² 99.8, where it had scored 99.4. But an independent test of task data broke it three times:

- The drawn rows reached `collate` shuffled. One that took differences of an energy counter set scales thousands of times too large: R² -4,737 with status 0, where 105ad6b scored 100.0.
- The pass used up [a stream that can be read only once](bug-stream-with-a-bad-file.md), and the run ended with no model.
- A sensor that failed in a stream's last 8% got into the first measurements, and its site was excluded.

Drawing runs of consecutive rows could mend the first, but not the second. Those two are worse than the exclusion, which says why. `test_a_stream_reaches_training_unspent_and_in_its_order` guards against them.

The first test also found a stream refused that began with 1,500 rows of a stop, since the trial of standardising measured its scales on 1,024 rows only. 26cc66d mended that.

**Better scales would not help.** `experiments/forgetting/ordered_log.py` is the xfail's case at its worst: a log that warms steadily and is read once. These are single runs on four real nodes.

| R² on the whole month | The average | The final model |
| --- | --- | --- |
| In the order of time, scaled by its first tenth | 3 | 83 |
| In that order, standardised beforehand by the whole month | -13 | 45 |
| Shuffled | 100 | 100 |

The harm is the order: a model ends up fitting the last weather, whatever its scales.
