# While the relay is down, Nebula's handshakes can pass the cap

**Found by** an independent test of the operator's tools, at ea43cdd.

**How it showed.** The relay died just before the cutoff. After 27 minutes a site had sent 225,187 B of a budget of 225,000, and its meter said 62,632.

**Cause.** Nebula dials its relay without end, and the plan allows only for keepalives, at 6.4 B/s.

**Tries that failed.** Nebula 1.6 against a silent relay, for 75 s, with a round trip of 50 ms:

| `handshakes` | Sent |
| --- | --- |
| As provisioned | 107 B/s |
| `retries: 3` | 34 B/s |
| `try_interval: 2s`, which also delays each tunnel's retries | 24 B/s |
| `retries: 1` | Nebula panics |

**Fix.** The plan allows for the relay to be down for the whole run. Nebula makes ten tries of 234 B, and begins again at its next keepalive: every 25, 50 and 75 s at round trips of 0.05, 0.6 and 1.2 s.
The plan's formula gives 25, 25 and 50.

**Cost.** 15 MB for 72 h at a round trip of 1.2 s, and 30 MB on short links, where keepalives took 1.7. A budget that cannot pay for that is refused.

**What has no fix.** Any rate passes any budget in a long enough outage. Nebula runs as root, outside the node, which can neither meter nor stop it.

**Tests.** `test_a_relay_that_is_down_costs_no_more_than_the_plan_allows`, and the one after it.
