# A retired observer was told to start the nodes again

**Found by** an independent test of the operator's tools, at ea43cdd.

**How it showed.** With a retired observer key, `status` exited with 0, and `finish` and `fetch` with 1. `fetch` gave the first site's reason for silence,
though another had said that the key was retired.

**Cause.** The observer took that refusal for one more site that could not be reached.

**Fix.** `daemon/calling.py` ends the command with that reason and status 2, as a node does.

**Test.** `test_a_retired_observer_is_told_so_by_each_command`.

**Cost.** A retired key no longer shows the sites that have yet to hear of it.
