# `fetch --wait` slept through a run that another observer had finished

**Found by** an independent test of the operator's tools, at ea43cdd.

**How it showed.** After `finish` from one copy of the observer's bundle, `fetch --wait` from another asked no site until the planned cutoff.

**Cause.** It knew of an earlier cutoff only from a file in its own bundle.

**Fix.** `ops/fetch.py` asks one site at once, and up to 16 times more before the cutoff.

**Test.** `test_a_run_that_another_observer_has_finished_is_not_waited_for`.

**Cost.** That many short calls. If the run ends during the wait, `fetch` can notice up to a sixteenth of the training time late.
