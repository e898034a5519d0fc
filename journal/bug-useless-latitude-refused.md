# A latitude that the model had no use for got a task refused

**Found by** an independent test of the check of float64 features.

**How it showed.** With 400 noisy rows and a column that varies from its sixth digit on, four seeds of six were refused.

**Cause.** The trial draws 4,096 rows, so a small site is judged on rows that it has trained on. Any third column helps to memorise them, and scored 5 to 8 points over a model that cannot read it.

**Fix.** Before such a refusal, the trial is made again with noise in that column's place, which each row keeps. If that closes half of the gap, the column is of no use, and the task is checked without its fine digits.
Judging on other rows was not built: 50 of them vary by more than the bound.

**Test.** `test_a_useless_latitude_in_a_few_noisy_rows_gets_no_task_refused`. None of the six seeds is refused. A latitude that the target follows is refused in three of three.

**Cost.** More trials, only where a task would have been refused.
