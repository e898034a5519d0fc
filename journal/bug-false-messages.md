# Four messages of the tools were false

**Found by** a reading of the manual against the code, and an independent test of `doctor`, on 105ad6b.

| Message | Cause | Now |
| --- | --- | --- |
| `report`: "shows a broken promise", for a useless model that keeps them all | One verdict stood for both | It names which |
| `status` and an alert: "cannot reach", of a site that is up | Waits also name sites that are slow | "held up by" |
| `provision` warned about feature columns in the starter project | Its docstring held the word `read_rows` | The word is gone |
| `doctor` advised a new run, in an overdue one | It took the time for a wrong clock | It says that the run goes on |

**Cost.** A script that looks for "cannot reach" in `status` must change. `--json` is as it was.

**Tests.** In that order: `test_a_model_that_learns_nothing_keeps_the_promises_and_fails_verify`, `tests/ops/test_status.py`,
`test_the_starter_project_is_provisioned_without_a_warning` and `test_an_overdue_run_is_not_given_up_for_a_wrong_clock`.
