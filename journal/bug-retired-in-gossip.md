# A node whose key was retired in training ended with a traceback

**Found by** an independent test of the operator's tools, at ea43cdd.

**How it showed.** If gossip was the first call to be refused, the node printed an `ExceptionGroup` and exited with 1, not 2, so its unit restarted it.

**Cause.** The relay's task group wrapped the error.

**Fix.** `daemon/gossip_relay.py` raises the first error itself. No other code uses a task group.

**Test.** `test_a_key_that_is_refused_in_a_round_ends_the_relay_as_bad_input`.

**Cost.** None.
