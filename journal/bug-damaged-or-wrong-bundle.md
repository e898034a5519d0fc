# A damaged `bundle.json` was believed, and a wrong bundle deleted earlier runs

**Found by** reading, during the work on [bug 105](bug-105-read-errors.md). Small tests then showed both.

**How it showed.** One changed character in `data` made a site read other rows, and one in the name of `target_range` dropped that setting. Neither was noticed.
And a node that was started on a wrong bundle in mid-run deleted the last run's state and average, which the run under way may start from. Each such start also counted as a run, so three of them deleted every earlier model.

**Cause.** The file had no checksum. `_thin_out` took every change of bundle for the next month.

**Fix.** A checksum covers all settings but those that are checked when they are used: the digests of the plan and the task, and the addresses. Bundles without one still open.
Earlier runs are thinned out only when a finished run makes way, or a stuck one for its salvage. A run with neither a model nor a checkpoint ages no other.

**Tests.** `test_a_damaged_bundle_is_refused`, `test_wrong_bundles_delete_nothing_and_do_not_count_as_runs`.

**Cost.** After a run that is given up without a salvage, the one before it keeps its state for one run longer. An edit of `bundle.json` by hand is refused.
