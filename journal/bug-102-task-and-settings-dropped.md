# Bug 102: `provision` dropped the task, or a setting

**Found by** an independent test of keys and backups.

**How it showed.** With `authority.json` in a folder above the project, bundles listed no task, and sites trained last month's: 1 for 97. After a restore of `authority/`, `align = false` and `least_rows` never reached the bundles.

**Cause.** The filter for keys looked in every folder up to `/`, and also judged the task itself. A plan that the authority did not know was compared with the fleet file in nine settings, and the rest with themselves.

**Fix** (af0b8552).

- Only what `files` matches is filtered, only by folders inside the task's, and with a warning. A site refuses a bundle that lists none of its task.
- Every file that travels is searched for keys, also inside nested archives. `files = ["*"]` would have shipped `authority.tar.gz`. An archive that cannot be searched must be listed by name. An encrypted file, or a secret copied out of its JSON, is not recognised.
- A found plan is compared in each setting that it shows. A stated one that differs gives a new plan, or a refusal after the start. Where a key was removed, another release's planner may explain the difference. After the start or an upgrade that is a warning with the keys, since a refusal could not be undone.

Beside a site called `observer`, nothing could retire the observer's own key. `--replace @observer` now does, and `--replace observer` says so.

**Tests.** `tests/ops/test_task_files.py`, and `test_an_edit_after_a_restore_gives_a_new_plan_or_is_refused`.

**Cost.** Up to 400 MB are unpacked in memory for one archive.
