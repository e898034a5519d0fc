# A loop that failed in `skerry.join` left no event

**Found by** an independent test of users' own loops, at 3b4e7ea.

**How it showed.** The site's daemon ran, and its loop was refused at each start. The log had no `trainer_failed`, and `status` gave no reason.

**Cause.** Only failures in the body of the `with` were reported.

**Fix.** A failure in joining is reported too, to a daemon that is running and has no other trainer. No daemon is started for it.

**Test.** `test_a_running_daemon_hears_that_a_loop_failed_to_join`.

**Cost.** None.
