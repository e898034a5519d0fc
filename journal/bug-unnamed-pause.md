# `status` blamed peers for a site's own pause

**Found by** an independent test of [the pauses after resets](bug-restarts-run-dry.md), which caused it.

**How it showed.** Ten minutes of resets had ended, and every site was up. Yet all said that they waited for a quorum, and named their peers as down.

**Cause.** The pauses live in the transport, which only raised `Unreachable`. The older pauses after dials in vain had the same fault.

**Fix.** The transport tells whether it would dial a peer. A site that waits for a peer which it would not dial names that pause as well.

**Test.** `test_a_site_names_the_pause_that_outlasts_its_broken_connections`, which fails at 9b629775.

**Cost.** One more line in `status`, also for a peer that is really down after a long outage.
