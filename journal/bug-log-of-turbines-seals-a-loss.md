# A log of several turbines sealed a loss

**Found by** an independent test of [the earlier fix](bug-withheld-rows-had-twins-in-training.md), on 3b4e7ea.

**How it showed.** With no fault, 61.8 fell to 56.2, and the fleet reported 98.3. Each site had 12,000 lines in time order, in which a turbine keeps its state for 8 readings. There were 40 turbines, or 6 with 5% of the lines missing.

**Cause.** Twins were looked for at a fixed distance in the file, so they needed a short, regular period. Withheld rows had twins in training, and the seal rewarded knowing those by heart.

**Fix.** `learning/align/twins.py` looks for a row's twins by their values, among all rows, so order and period no longer matter. A twin is nearer than the row's nearest neighbour should be, going by how fast its neighbours
grow in number further out. That holds for data of any dimension. Of the rows that were drawn, a site keeps as many as it can spare together with their twins, in 12% of its rows.

Simulated with 4 sites, 512 steps and a budget of 5 models. Each cell has the average's true accuracy, and then the final model's.
"Now" is f7a3a39. The gains on shuffled logs and fast sensors were [given up again](bug-twins-found-in-sound-rows.md):

| The log | 3b4e7ea, seed 0 | Now, seed 0 | Now, seed 1 |
| --- | --- | --- | --- |
| 40 turbines | 58.6, 53.9 | 57.5, 57.7 | 57.3, 57.3 |
| 200 turbines | 58.7, 54.0 | 58.0, 58.0 | 58.4, 58.4 |
| 6, with lines missing | 58.4, 53.6 | 58.1, 57.6 | 57.7, 57.6 |
| 6, shuffled | 58.3, 54.1 | 57.7, 57.7 | 58.1, 58.1 |
| 6 that drift, with lines missing | 60.2, 56.7 | 60.1, 60.1 | 60.3, 60.3 |
| 6, with 22 of 32 sensors fast | 41.2, 38.3 | 41.1, 41.1 | 41.2, 41.2 |
| The same, shuffled | 41.6, 37.7 | 41.2, 41.2 | 41.6, 41.6 |

On four real nodes with 40 turbines, 3b4e7ea went from 58.9 to 54.2 and reported 93.4. Now the fleet keeps its 57.9, and reports 55.2. Where each site has one class of such a log, it still seals the gain: 37.1 to 59.8, simulated.

**Tries that failed.**

- Long stretches with margins, in place of any search, were worked out and not built. With 40 turbines a margin is 280 lines, and 1,400 with 200, so every site would give up 14% or far more, twins or not. A stretch of data that is sorted
  by class is one class, or all of a rare one. And it does nothing for shuffled rows.
- My first rule took every tight group for twins, and so the signatures of `gearbox`, which a model should know by heart. Now twins must lie close in the site's order, or be near copies that `site_heldout()` has none of.
  Without that function, a shuffled log and a set of exact signatures can be the very same file. It is then left alone.
- A low bar for the columns that rows agree in found twins in `alarms`, `wakes` and sparse tables. A few twins now count only if a gap sets them off, and columns of categories are left out. A sparse table can still be taken to have twins, which costs it three quarters of its judging rows.

**What stays.** `likeness.py` still draws the rows, period and all. A run that 0.4.0 stopped, and a model that it made, have trained on every row but those, so the search only narrows that draw. It also serves sites whose rows are too many or too slow to read.

**Tests.** In `test_withheld.py`: `test_no_state_of_a_log_of_several_turbines_both_trains_and_is_withheld`, `test_all_copies_of_a_row_in_a_concatenated_dataset_train_or_none_does`, `test_signatures_that_recur_are_no_twins` and `test_independent_rows_have_no_twins`.

**Cost.** Each start reads all rows once: 0.3 s for 12,000, and 10 s for 2 million. A Dataset that would take over 20 s is given up after 2. A site with twins trains on 88% of its rows, or down to 60% if it has room for only a few groups, and has fewer to judge by, so it can seal a loss of half a point by chance.
The synthetic workloads, and two real turbines' logs, withhold the same rows as before. `digits`, `places` and `provinces` were not tried.

**Still open.** Shuffled logs, fast sensors and short windows, as above. Sites with over 2 million rows or a slow Dataset (`test_copies_are_found_among_millions_of_rows`), and twins that are at two sites, which neither can see.
