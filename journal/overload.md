# Overload that fed itself

**Decision:** every wait is the plan's patience or three times the delay that was lately measured, whichever is longer
(`net/patience.py`). A peer that is down gets one long probe in place of many short ones. Few substitutes are dialled at a
time, and dials in vain have an allowance in bytes.

## The problem

With no faults, fleets of 240 to 1,000 sites on crowded machines made no pass, spent up to two fifths of their budgets on
upkeep, and ended with no model. `skerry local` hid this, because it stretches the plan's timeouts for crowding.

We guessed at one loop: a timeout leads to a new handshake, whose work causes more timeouts. That was the smaller half. We ran
500 sites on five machines of 8 cores at `edf8ae2`, at 16 Mbit/s and 20 ms, where the plan's patience is 3.3 s. These are one
machine's 100 sites, 150 s after the cutoff.

| | Before the cutoff | After it |
| --- | --- | --- |
| Peers that the median site held unreachable | 0 | **458**, though it has 46 neighbours |
| Connections opened | 26,000, nearly all refused at the start | 208,000 |
| SYNs that listeners dropped | 0 | 784,000 |
| Upkeep, and strangers | 0.26 MB, 0 | 1.75 MB, 38 kB |

So there were three loops.

1. **A late answer made a peer look dead, and a dead peer has substitutes.** Those are no neighbours, so each needs a handshake. They
   were as late, and had substitutes of their own. Within a minute every site was dialling the whole fleet, and probing it for ever after.
2. **A dial had a timer of our own.** A stalled event loop runs its timers before it reads its sockets, so it reset dials that had
   succeeded. A listener took one connection for each turn of its loop, and its queue of 128 overflowed.
3. **The other end charged an abandoned handshake to strangers.** Once their allowance is gone, it blocks the dialler's address,
   and its filter drops resent SYNs, which carry no token.

## The simulator had no processors

Callbacks took no time there, so no seed could show this. `Trouble.slow_processors` now charges each callback some time, and a
handshake sixty callbacks. Sites work in slices, and what falls due meanwhile waits. Cells give the time from the cutoff to the
model and the median site's bytes without gossip, for 24 sites in two cells. A callback really takes about 30 µs.

| A callback takes | Before | After |
| --- | --- | --- |
| No time | 3 s, 3.0 MB | the same |
| 3 ms | 17 s, 3.0 MB | the same |
| 30 ms | 1,475 to 1,632 s, 6.5 to 7.1 MB | 180 s, 3.0 MB |
| 100 ms | Never met its cell: 4.6 MB of upkeep before the cutoff | 670 to 739 s, 3.0 to 3.1 MB |

After the change, the time is in proportion to the slowness, and the bytes do not depend on it.

## What is measured

| Option | Why not, or why |
| --- | --- |
| Trust the peer's kernel: while it acknowledges, the peer is only slow | A frozen process looks the same, and must be found. It is also how a rehearsal plays a silent death |
| Ping a silent peer, and wait while it answers | It finds a slow handler, but the event loop is what was slow |
| Peers report their own lag | It misses a starved network path, and needs a message |
| **Time every small answer, less the time for which it could be held, and the lateness of our own timers** | It covers both loops and the path between them, and costs no bytes |

A peer's longest recent delay counts for that peer. Our own lag counts for all, and so does a delay that over a quarter of the peers share.
A delay halves in eight times its length. A dead peer adds no measurement, so in a healthy fleet it is found as soon as before.

- **An outage is not slowness.** At first the shared delay was taken from each peer's longest. A partition makes all answers late
  at once, and so tripled the time to find the next dead site for a minute or more. It is now taken from each peer's *latest*
  answer, which the next exchange clears.
- **A queue is not slowness either.** A pull with a small answer waits behind the sender's other pieces. Timing those doubled the patience after every commit, and a region that died then took 37 s
  to find in place of 19. They are no longer timed.
- **One delay counts for no more than the patience at its start.** Otherwise an hour's pause would buy a peer three hours. A lasting delay
  still triples the patience with each answer.
- **A delay beyond the patience is never measured,** since the call has been given up. So a probe waits sixteen times as long. It costs
  nothing meanwhile, and a peer that restarts calls first anyway.
- The grace period, the storing deadlines and every back-off stretch with the patience. Without that, slow sites would be excluded.

A lone site that suddenly falls silent for longer than the grace period is still excluded, as its peers cannot tell it from a frozen one.

## Measured patience alone was not enough

With only that change, the same 500 sites still collapsed: 109 peers unreachable and 51,000 sockets on one machine. The passes of that
release had a short timeout of their own, which walked the fleet for substitutes. Turns have replaced them, but no protocol should be able to do
that again:

- At most 16 dials to sites that are no neighbours are under way. Waiting for a place does not count against the peer.
- Such a site is not probed. It is presumed up after four patiences, and twice as many each time.
- The kernel times a dial, and a listener takes all that wait.

## A limit in bytes

A hard stop would cut a site off for good after one long outage, and running low must never block the fleet. So dials in vain have an
allowance of about two handshakes for each neighbour. Past it, each one doubles the pause before the next to that peer, which leaves about twenty
more in a month. The peer can still call at any time. At first the pauses never shrank, so after a day's partition a cut of seconds
in the merge would have cost hours. A long time without a failure now shortens them. We also counted a second connection as
a dial in vain, and stopped: after every reset both ends redial at once, and would soon have refused to.

A dialler that shows the fleet's token and hangs up is a peer, and is charged to upkeep. A token can be copied off the wire, so that holds only
up to the same allowance. One that fails its proof is a stranger at once.

## Results on real machines

Machines of 8 cores, with 100 sites each unless it says otherwise, and the plan of the first table.

| Fleet | Upkeep | Strangers | Connections opened after the start | Outcome |
| --- | --- | --- | --- | --- |
| 500 sites, without aligning | 0.31 MB | 0 | 21 | All contributed and finished |
| 400 sites, with turns | 0.43 to 0.49 MB | 0 | 0 | All contributed. One sealed model after all 728 passes, 5 minutes late |
| 200 sites on one machine, with turns | 0.45 MB | 0 | | All contributed. One sealed model after 432 passes, 10 minutes late |

Later, on cores that other work shared, with a run of 8 minutes. All sites contributed, and each fleet ended on one model.

| Fleet | Commit | Upkeep | Passes | Took | Memory |
| --- | --- | --- | --- | --- | --- |
| 128 sites on 8 cores | `8f2069d` | 1.8% | All 515 | 15 min | 10.9 GB |
| 240 sites on 8 cores | `a69f969` | 3.2% | All 523 | 22 min | 17.8 GB |
| 600 sites on 16 cores | `aab9186` | 5.6% | 476 of about 497, when `skerry finish` closed it to free the machine | 34 min | 44.5 GB |

The upkeep of the 600 was 0.73 MB before the closing, and 1.07 MB in it, where it then stayed. That step is probably handshakes across cells, and was not traced.

## A site's own lag adds to its peers' delays

When twelve simulated processors all became slow at once, the first answers took over 25 s while patience had grown only to 15 to 22. So a healthy site missed passes.
The story's bound of 29 full passes in 32 held by luck, and one more byte in a record broke it. These are the full passes at five speeds, of which the story uses the third:

| Patience follows | 28 ms a callback | 29 | 30 | 31 | 32 |
| --- | --- | --- | --- | --- | --- |
| The longer of own lag and peers' delay, on ea5584d | 28 | 28 | 29 | 28 | 28 |
| The same, on 01a6f5b | 31 | 28 | 27 | 30 | 28 |
| The same, with the lag counted twice | 28 | 31 | 29 | 30 | 29 |
| **Their sum** | 32 | 31 | 29 | 32 | 28 |

It is better, and no cure: a site can still be missed just after the slowdown, and the story has no pass to spare.
