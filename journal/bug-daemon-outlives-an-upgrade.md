# An own loop's daemon outlived an upgrade unnoticed

**Found by** an independent test of the operator's tools, at ea43cdd.

**How it showed.** With `KillMode=process`, as the manual advised, stopping a loop left its daemon running. After the upgrade the new loop trained
against the old daemon in silence, and `status` and `fetch` failed over the wire's version. Where a daemon was refused, nothing said how to stop it.

**Cause.** The link between the two had a version of its own, which releases had not raised.

**Fix.** That version now follows from the release's, so old daemons refuse new loops too. The refusal names the daemon's process. The manual advises
only `RemainAfterExit=yes`, with which a stop ends both. That setting was not tried under systemd.

**Test.** `test_a_daemon_of_another_release_is_refused_by_its_process`.

**Cost.** A trainer that starts after an upgrade fails until its node is restarted too.
