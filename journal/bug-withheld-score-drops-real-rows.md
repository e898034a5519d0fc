# The withheld score left out real rows that the model missed

**Found by** an independent test of clients, on 105ad6b. A turbine stood still in 1.5% of rows. The score was R² 99.9 and an RMSE of 35, where the truth was 96.6 and 252.

**Cause.** Up to 2% of rows are taken for bad readings if every model misses them by 50 times the median error. The better the model, the more real rows went.

**Fix.** A task's row is scored if it is missed by no more than the other targets span. The seal's paired comparison still leaves such rows out, since their noise would drown a gain.

**Cost.** A bad reading within the targets' range now lowers the score, as it does on held-out rows.

**Open for own loops.** dbbfbb1 counted their rows too. An independent test then read R² 98.3 for a true 100, since only the loop knows which targets its loss masks. That part is undone.

**Test.** `test_rare_rows_that_every_model_misses_count_in_the_score`, whose case of a loop is expected to fail.
