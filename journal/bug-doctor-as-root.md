# `doctor` as root left files that the node could not use

**Found by** an independent reading of the code, at edf8ae2. It was not shown on a real site.

**Cause.** `doctor` runs the task. As root, with `cache=` set, `read_rows` leaves a private folder that is root's, and root also reads data
that the node's user cannot. So `doctor` would pass a site that then never trains.

**Fix.** As root in another user's bundle, the checks that run the task say "not checked", and name the remedy.

**Test.** `test_root_does_not_run_another_users_task`. **Cost.** None for the documented `runuser`.
