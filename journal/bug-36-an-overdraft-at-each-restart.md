# Bug 36: aligning spent bytes that were kept for what follows it

**Found by** the simulator: seed 22004156 at `f298d47`, where the commit followed aligning, and three later seeds that spent the seal's bytes.

**How it showed.** As a story at 3b4e7ea, a site that had only the seal's bytes left restarted five times. It sent 38 kB for aligning, against a margin of 32. All of it acknowledged addends that
peers pushed to it. The later seeds were not replayed, so they may have other causes too.

**Cause.** A spent site may overdraw by one margin, to tell the others so, and then leaves. That was counted from where each incarnation began, so every restart renewed it.

**Fix.** A site that has restarted counts from the end of aligning's bytes. The story now sends 25 kB.

**Test.** `test_a_site_that_has_spent_alignings_bytes_gets_no_new_overdraft_on_the_seals_at_each_restart`.

**Cost.** A restarted site that is already overdrawn leaves at once. Each restart still costs about 5 kB of acknowledgements before its peers hear of that, beside its handshakes.
