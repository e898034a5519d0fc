# The passes' traffic on a real long link

**Decision:** give every seat the same number of slices, begin each site's addends at another slice, and send no burst after a
pause. Nothing else in the transport changed for aligning.

## How it was measured

`python -m benchmarks.links passes` pushes addends up the shipped trees over the shipped transport, with a round trip that TCP
sees, and no arithmetic. Each row is one trial of 5 or 6 rounds among 32 sites, with three or four trials side by side on
8 cores.

**At 500 kbit/s and 0.1 s** there was nothing to gain. Ten slices of one packet took 0.87 s a pass in either order, against the
planner's 0.84. A message costs two packets, 11% beyond its payload, and 0.6 ms of a core at both ends together.

**At 2 Mbit/s, 1.2 s and a queue of 50 ms,** a pass is 730 to 750 kB each way. Its packets take 6.0 s, and the planner expected 9.7.

| Change | Seconds a pass | Bytes beyond the payload |
| --- | --- | --- |
| 66 slices, which all sites send in one order | 13.7 | 11.8% |
| Each site begins at another slice | 12.8 | 10.0% |
| And 64 slices, two for each seat | 9.8 | 9.5% |
| And no burst after a pause (three trials) | 7.2, 9.2, 9.4 | 6.6 to 9.4% |
| 64 slices in one order | 10.3 | 12.0% |
| 96 or 128 slices | 10.6, 11.0 | 11.5%, 10.4% |

We first blamed the flood of 32 sites sending to one head. But a queue of 500 ms, which loses next to nothing, was no faster
(13.7 s). The cause was arithmetic: with 66 slices, two seats relay three and the rest two, and everyone waits for those two.

The uplink makes up for 0.3 s of lost time, which was meant for a stalled event loop. After a pause it spent that as a burst of
75 kB into a queue of 9 packets. A long link now drops that credit when it has been idle.

## What lost

With 66 slices and a short burst, where frames of two packets took 14.7 s. The variants changed constants, and were not kept.

| Option | Seconds a pass |
| --- | --- |
| No pacing by the kernel, which spreads a message over its round trip | 14.3 |
| Frames of eight packets, with a quarter less processor time | 12.8; but with 64 slices 11.0, against 8.7 |
| Both | 15.8 |
| BBR, with those frames | 18.2 |

Nagle's algorithm is off already. Slow start after a pause can be turned off only for a whole machine, and does not bind below
ten packets.

## Why there are still two downlink schedulers

Passes are pushed and use neither, so the schedulers now serve only the commit, an eighth of a site's bytes. We did not try to join
them. The [figures](long-links.md) that separate them stand: on a long link with a short queue, grants alone take 1.4 to 1.5
times the floor, and paces 1.12 to 1.17. With a deep queue or a starved processor, paces lose 1 to 15%. Paces are also set four
times a round trip, which at 0.1 s would be 40 wake-ups a second. Paces have not been measured on a short link.

## The processor

`python -m experiments.merge.where_it_goes` profiles a site's event loop, and the profile is still flat. In a merge of 66 sites,
reading sockets and frames took 27%, sending 12%, the link emulator 12%, settling the kernel's counters 11%, and the ledger's
checks, which run inside those, 10%. No one function took more than 3%.
