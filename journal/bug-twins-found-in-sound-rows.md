# The search for twins harmed sound data

**Found by** an independent test of [that search](bug-log-of-turbines-seals-a-loss.md), at f5d27cc, on real nodes with no fault.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Three columns that describe a turbine left 9 rows to judge by, of 960. A gain of 7 points was lost | Any three slow columns were searched alone, so a whole turbine was one row's twins. Only one row of a group judged | The searches among some of the columns are removed. Every drawn row of a withheld group counts |
| With recurring fault signatures, 100.0 fell to 89.7 | Near copies in no order counted as twins unless `site_heldout()` said otherwise, so 12% of the signatures never trained | They count only if `site_heldout()` is there, and has none |
| A log grew by 40 lines and was standardised anew. A restart reported 65.1 for a model of 46.9 | One more drawn row reshuffled the choice among them, and every key had changed | A run's rank goes by its place |
| A run with `init_from` sealed nothing on short logs: 86.3 for 91.9 | Any parent was taken to have trained here, under 0.4.0 | Only at a site that has had an earlier run |
| A parent of 0.4.0 scored 99.7 for a true 46.9, and `verify` advised keeping it | It had trained on the twins of the rows that judge | Such a site does not score the parent |

**Tests.** `test_columns_that_describe_a_turbine_make_no_twins_of_its_rows`, `test_every_drawn_row_of_a_long_state_that_is_withheld_judges`,
`test_signatures_that_recur_are_no_twins[tight]`, `test_a_log_that_grows_and_is_standardised_anew_judges_by_rows_that_have_not_trained` and
`test_only_a_site_with_an_earlier_run_can_have_trained_its_parent`.

**Cost, and what stays open.** The first two fixes undo part of f7a3a39 and b85b2eb. As in 0.4.0, a slow log can seal a loss of 3 to 6 points and report a gain if:

- It is shuffled. Such a log and a set of recurring signatures can be the very same file, and one must be learned by heart while the other must not,
  so no rule on the training rows alone is right for both. With `site_heldout()` close twins are found, but not those with a noise of 0.3 spreads.
- Most of its sensors are fast. Searching the slow columns alone was the attempt.
- It is cut into windows that are shorter than its states: 52.8 fell to 48.4. No fix was tried.

These are expected failures in `test_withheld.py`. What is left to try is to judge by `site_heldout()` itself, where a task has it.
