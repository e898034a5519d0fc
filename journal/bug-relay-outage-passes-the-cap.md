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

**Why it stays open.** Any rate passes any budget in a long enough outage, and the merge must wait for as long. Nebula runs as root, outside the node,
which can neither meter nor stop it. A whole run of 72 h without a relay would cost under 30 MB.

**Test.** `test_a_relay_that_is_down_costs_no_more_than_the_plan_allows`, which is expected to fail.
