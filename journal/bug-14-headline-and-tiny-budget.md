# Bug 14: the report's headline was wrong, and `plan` accepted a useless budget

**Found by** trying both as a new user would, at edf8ae2.

| | The headline | The budget |
| --- | --- | --- |
| How it showed | An R² of -6.5 for a model of 98.9 | A run scored 40, against 75 on 5 models |
| Cause | It was the mean of the sites' own R², and a site's targets may hardly vary | The core shrank with the budget, so a commit always seemed affordable |
| Fix | The sites' sums are pooled, and scored once | A budget is refused if it pays neither for a whole commit nor for a quarter of a model of learning |
| Cost | None is recorded | That bar rests on [one workload and seed](least-budget.md) |
| Test | `test_the_headline_pools_the_sites_rows_and_not_their_scores` | `test_a_bad_budget_is_refused_with_the_fix` |

Both [cases](failing-cases.md) were run again, and are right.
