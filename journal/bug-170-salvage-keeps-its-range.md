# Bug 170: a salvage took today's `target_range`

A tester of 0.14.0 edited `target_range` for the next run, and then salvaged the stuck one. The salvage left other rows out of its passes and its seal, and said nothing. Since the range is part of the task's version, `verify` then failed a sound model.

**Cause.** `as_salvage` put the fleet file's range in place of the recorded one. The warning about ignored edits reads the plan's settings, and the range is not among them.

**Fix.** That line is gone, and the warning names the range. To salvage with another range, provision the stuck run with it first, as a mend. It costs nothing else.

Test: `test_a_salvage_keeps_the_stuck_runs_range_of_targets` in `tests/ops/test_provision.py`.
