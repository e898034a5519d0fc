# Withheld rows had twins in training, so the seal shipped a model that knew them by heart

**Found by** an independent test of task files.

**How it showed.** With no fault, on a log whose states last 8 readings, the final model scored 56.1 and its average 61.9. The summary said 98.1. With rare rows repeated nine times, 68.0 fell to 61.0.

**Cause.** Rows were withheld one by one unless they were overlapping windows. Each had near or exact copies in training, so nothing showed overfitting, and the seal rewarded it.

**Fix.** `learning/align/likeness.py`. If neighbouring rows are under half as far apart as distant ones, it finds the lag at which that ends, and rows are withheld like windows of that length. "Distant" is a hundredth of the rows, and not a random pair, or data that is only
sorted by class would count. For arrays in memory it also finds exact copies. A row goes by its first copy: withholding every row of which any copy was drawn would have taken half of the rare ones out of training.
My first try counted a withheld row once, which undid the oversampling for the judge, and shipped 65.1 for an average of 65.8. Now it keeps its weight, and is one observation.

An independent test of the fix then gave it a log with six turbines in order of time, and 61.2 fell to 56.8. Tables are now also tried for periods of up to 64 lines.

**Tests.** `test_withheld.py::test_no_state_of_a_slow_log_both_trains_and_is_withheld` and `test_all_copies_of_a_repeated_row_train_or_none_does`. The built-in workloads withhold the same rows as before.

**Cost.** Up to 640 more rows are read at each start, and arrays are compared once. A slow log gives a ninth as many rows to judge by.

**Since then** twins are [found by their values](bug-log-of-turbines-seals-a-loss.md), in any Dataset.
