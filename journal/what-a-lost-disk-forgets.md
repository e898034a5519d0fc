# The one limit of the byte cap

**Problem.** Four known issues each told of a way past the cap: endless wipes, a wipe after being cut off, a wipe after `doctor`, and a rollback after serving alone. A review saw one cause in them.

**Claim.** No design keeps the cap through any number of lost or rolled-back disks.

**Proof.** Take any state of a site's disk in which it must send b > 0 bytes without having heard from a machine that knows its past. There are such states:

- An empty disk, or no fleet would begin, and no `doctor` could check one before it does. Even being told costs a handshake.
- A site that is cut off. If it stopped calling for good, two such sites would never meet again.
- A finished site whose cell has gone, when a latecomer asks. Promise 4 demands that it serves.

Let it send them, and put the disk back into that state. What it can see is now as before, so it sends b again. After k rounds that is k b, which passes any budget. The receiver could count, but it may be
nobody, or new each time, or wiped as well. Only a counter that no backup turns back would help, and sites have none.

**So the cap is a formula.** With w starts of a spent site on an empty disk, d forgotten runs of `doctor`, c forgotten starts while cut off, r rollbacks after serving alone, and n neighbours:

    sent <= budget + max(0, 4 kB w + 7 kB n d + m c + P r - A)

P is what the site had prepaid: half of what it had left, or one download. m is the plan's margin, about 8 kB n, and grows with the logarithm of a very long outage. A is what the plan sets aside:
the margin, and on a large budget 64 such starts and 8 runs of `doctor`. Each lost disk that reaches its cell is also charged for one start while cut off.

**Narrower, but not built,** so the README lists the first as an open bug. Peers could count the runs of `doctor` that they answer. A new disk could not tell which of those its node had already paid for, so every replaced machine would pay for all again.
And its first run would still come before it knew. Starts while cut off could pause for ever longer, which would make c logarithmic, but a site would then be excluded hours after its link had healed.

**Tests,** which ask for the ideal and are expected to fail: `test_a_spent_site_stays_within_its_cap_however_often_it_is_wiped`, `test_what_doctor_has_sent_outlives_the_disk`,
`test_a_site_that_keeps_restarting_while_cut_off_and_is_then_wiped_forgets_no_more_than_the_margin` and `test_a_finished_site_whose_disk_is_rolled_back_does_not_spend_its_prepaid_bytes_again`.

## Scrapes

Answers to Prometheus were outside the meter. One every 15 s for 72 hours is about 35 MB, or 3.5% of Northwake's budget. A site cannot tell whether a caller is on its own network, so the fleet file says it, and the default is the safe one.

| Who pays | Verdict |
| --- | --- |
| Upkeep, without a limit | A scraper on the site's own network would silently take passes |
| The observer's allowance | `watch` and `status` would go blind |
| **Half of the 1% that callers without a key may cost** | Chosen. It needs no new figure in the plan |

Refusing each scrape would still cost a handshake, for ever. So a server whose share is spent moves to the loopback address.
