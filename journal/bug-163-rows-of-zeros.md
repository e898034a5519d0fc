# A logger's rows of zeros passed for padding

**Found by** an independent test, after a report of a logger that writes zeros when it loses its link.

**How it showed.** With 2% or 5% of such rows, R² on sound rows was 74 to 97.5, where 99 is right. Nothing named the data.

**Cause.** The scales left out every row of zeros as padding, and no check counted a 0 as far. Those rows then trained at
1,700 spreads from the mean.

**Fix.** A layer that reads one line for each row of the batch reads a table, which has no padding. Its rows of zeros set the scales
like any others, and are far values at a site whose plan has not seen them.

**Cost.** A column such as 50 ± 0.03 Hz gets a scale that covers the zeros, so the model hardly reads it. Drop such rows to keep it.

**What is left.** In a window, a step of zeros is still taken for padding, since no task can state that it has none.

**Test.** `test_a_tables_rows_of_zeros_are_readings` and the two after it, in `tests/tasks/test_exact_scaling.py`.
