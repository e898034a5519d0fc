# One bad row cost a whole score, pass or stage

**Found by** an independent test of the closing stages.

**How it showed.** A code beyond the embedding in 0.3% of the rows gave 29 for 92: one raising row voided a site's score, so too few sites judged.
One raising batch rewound a stream, so the passes saw only its first 600 rows. One site's infinite loss refused the correction for the fleet: 9 for 64.

**Cause.** Only training looked for the row that had failed, and only where rows have indexes. The passes, steering and judging each had an `except` of their own, around far more than a row.
The verdict refused any sum that was not finite.

**Fix.** `data/sifting.py` finds the rows that break a batch, by halving it. Training, both kinds of passes, steering, the fit and judging all use it. A stream's batch is cut along its first axis.

- A pass takes the batch's other rows, or else the next batch. Only an error of reading opens the data anew.
- The steering rows are sifted once, so that every model is scored on the same ones.
- Judging skips and counts what the average cannot score. What only the candidate cannot score is in no sum, and counts as wholly lost: the gain on the rest has to cover it.
- A loop skips whole batches, as it does in training. Only a candidate's own failures are searched by row, in batches of the loop's size.

The same mistake was in the balancing of classes: one row with a gap, or without a label, turned it off at that site. A second independent test found the latter.

| For rows that only the candidate fails on | |
| --- | --- |
| Skip them like any other | A model that gives NaN on half of the rows would ship |
| Count the whole site as lost | One row at one site of four would ask for a gain of 33 points, which is a veto again |
| **Count those rows as lost** | A few rows cost a few rows |

**Tests.** `tests/trainer/test_bad_rows.py`. On real nodes the three cases now score 90.7, 96.3 and 82.5, in one run each.

**Cost.** Judging runs both models over its rows once more, and each batch of a pass has its gradient summed once more. A batch with a bad row takes about three times as long.
A stream's batch whose tensors differ in length, such as a graph's, is still skipped whole.
