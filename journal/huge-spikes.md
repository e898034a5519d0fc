# Huge spikes stopped a task from learning

**Decision:** the gradient of a batch with a far value is clipped to 8 times the lower quartile of the last unclipped ones, for tasks as for loops (`learning/shocks.py`).
Rows stay [as they are](rows-as-they-are.md), and no other batch is touched.

## The problem

With spikes of up to a million in 1% of an important feature, the average scored an R² of about 0 at 705110e, and 99.8 at 0d75ece. The default optimizer divides each step by the mean
norm of 400 past gradients. A quarter of the batches held a spike, so those filled that mean, and the median step was 0.02 to 0.17 of a typical one.

Figures are R² of the average on clean rows: four simulated sites, 768 steps, one seed (`tests/learning/test_dirty_data.py`).

| One change, with batches of 32 | R² |
| --- | --- |
| None | 1.5 |
| No preconditioner, our first suspect | 3.3 |
| No widening of the spread, our second | -2.5 |
| A gradient counts for at most 3 typical ones in that mean, in place of 30 | 14.8 |
| Far batches are clipped as a loop's were | 99.8 |

With larger batches nearly every batch has a spike, and it matters what sets the limit.

| The limit | 256 rows | 1,024 rows | |
| --- | --- | --- | --- |
| 8 times recent lengths, clipped ones among them | 7.3 | 4.6 | The limit grows eightfold again and again |
| 8 times those of batches without a far value | 39.1 | | |
| Twice those | 99.9 | | Real set points fell from 98.7 to 97.6 |
| From 8 times down to once, as such batches get rarer | 83 to 100 | | |
| **8 times those that were not clipped** | **100.0** | **100.0** | |

Until a gradient has passed unclipped, the limit starts at 1 and grows by 2% a step. A fixed 1 scored the same, but would throttle plain SGD for good if its loss is large and each batch has masked padding.
The other rows of the table of dirty data moved by at most 0.2, but for one wild cell in a thousand, which rose from 99.1 to 99.8. A simulated loop with AdamW scores 99.8 or more.

These runs also showed that `eigh` in float32 gives NaN, or raises, once the preconditioner's unused directions have faded to denormals. It is then repeated in float64.
Always using float64 changes the rounding of every run, and `test_three_cells_that_take_turns_on_five_models_keep_their_gap` then missed its bound by 0.08.

## A dead sensor no longer excludes its site

One site of four has -999999 in 75% of its wind speeds.

| That site | Clean rows | All rows |
| --- | --- | --- |
| Is excluded | 100.0 | -4e11 |
| **Trains** | 99.9 | 80.5 |
| Trains, in a loop with AdamW | 99.8 | 80 to -180,000, by the seed |

On five real nodes, clean held-out rows scored 100.0, and the withheld score of 93.3 now counts the coded rows. The model predicts about the mean for those.
Widening up to 256 times raised a like case only from 81 to 82.

A site that joins after the first quarter is still excluded. Let in at 80% of the run with 999 in a fifth of its rows, it left two sites of four with an R² under 50.

A site that trains alone until then still widens the scale late. Taking its vote away raised the unexplained share of the worst site from 0.03 to 0.08 for a code of 999, and lowered it only from 0.92 to 0.66 for -9999.
Also rescaling its weights to keep its function gave 0.26 and 0.02. Neither mends both, so neither was kept.

A site that has met nobody when the last quarter begins now counts as late, if its code adds over 256 usual spreads to a column. So it is excluded by name, unless the others have made room for that code.
With -9999 in 40% of its rows, the others' unexplained share falls from 0.30-0.38 to 0.001. With 999 it still contributes, at 0.04. With 65535 in a tenth it would have done as well, and is now excluded.

The same rule from the first quarter on was dropped, since it excluded a site that meets its peers at 40% and harms nobody (`test_a_site_whose_sensor_is_dead_in_many_rows_trains_with_the_others`).
That leaves a gap. Meeting at 26, 35, 45, 52, 60 and 72% of 800 steps, the worst site ends at 0.09, 0.001, 0.72, 0.02, 0.65 and 0.11.

That gap had two causes. A quiet site asks for the panel in one greeting of eight, so one kept its old scale for 20 rounds while it mixed weights with sites on the new. It now asks again as soon as a
greeting lists a profile that it lacks. And learning the widened column again takes about 300 of the 800 steps, so the rule above now holds from half of the run on.
The table has the average's unexplained share, as the range of four seeds, for -9999 in 40% of one site's rows.

| First meeting at | 35% | 45% | 49% | 60% |
| --- | --- | --- | --- | --- |
| Before | 0.001-0.003 | 0.02-0.36 | | 0.09-0.40 |
| Asking again | | 0.01-0.06 | 0.02-0.18 | 0.02-0.08 |
| Excluded, by a rule from the first quarter on | 0.000 | 0.000 | | 0.000 |

If all sites were cut off, that rule refused the three that had the code, and left the fourth at an unexplained share of 21. Sites now say that they were alone, and late ones vote if all were.

Rescaling every site's weights to keep its function failed: a peer that has not yet heard refuses weights that are so far from its own.
Before the half only exclusion mends the rest, and the scales cannot tell this site from one whose dead column does not matter.

## Open

- Spikes on one side of a feature whose effect is not monotone can cost that side in a short run: 66 after 384 steps among 16 sites, and 99.4 after 768.
- Whole passes, as of 6d71b5c, lost on far features, and the seal kept the average: 96.7 fell to 85.8 with a code in 2%, and 98.6 to 75.5 with these spikes. Clipping far batches there gave 90.1 and 70.7.
  Without decay they gave 95.5 and 96.8, and with a 35th of the rate as well 97.6 and 98.9. We think that the large weights of a widened column explain both.
