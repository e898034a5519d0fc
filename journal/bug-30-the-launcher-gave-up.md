# Bug 30: `local` ended a working fleet, and left a daemon behind

**Found by** trying faults in `skerry local` as a new user would, at edf8ae2.

**How it showed.** With links at a tenth of their rate, it exited with 1 while the fleet was making passes. In another run a daemon outlived it, and its site was reported far over budget.

**Cause.** Only certain events counted as progress, and a pass is none. And the launcher ended only the processes that it had started, while a late trainer had started another daemon.

**Fix.** It also watches each site's pieces and passes. It adopts orphans, and kills them at its end. See [Waiting for turns](rehearsal-launcher.md#waiting-for-turns).

**Cost.** None is recorded.

**Tests.** `test_what_a_loop_starts_in_a_session_of_its_own_does_not_outlive_the_rehearsal` and `test_a_pass_or_a_piece_counts_as_progress`. No later run of the two cases is recorded.
