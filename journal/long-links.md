# A real long link

**Decision:** one scheduler, [grants](transport.md), for all links. On a long one a sender spreads what it owes over a round trip. Most of this
page is about the scheduler that came before that, in which the receiver told each sender a pace (`net/flow/shares.py` at `edf8ae2`).
[The last section](#one-scheduler) says how it was replaced.

## The problem

On one machine the real size had merged in 1.26 times its floor. But there the sites emulate the round trip, and TCP sees a
short one. On eight separate machines, with a real 1.2 s and 2 Mbit/s each way, a site stored at 55 kB/s. Having the kernel
space each socket's packets (`SO_MAX_PACING_RATE`) raised that to 150, and the merge took 1.74 times its floor.

Bursts of UDP showed why this link is hard: it has 200 packets in flight, and **its queue holds 9** (50 ms). The links that
we had tuned on hold 83. A receiver is always owed a round trip's worth, and each sender paid when it happened to be free.
Whenever two ran ahead together, the queue overflowed. The loss stalled a stream, its sender turned to the other receivers,
and their queues overflowed in turn.

## Finding it

Four machines, each pulling from the other three. Cells give the range over the machines, in the last 40 s of one trial of
60 s. The variants changed constants or wrapped `Stream.send` at `7ab4160`, and were not kept.

| Guess | Change | kB/s | Sent again |
| --- | --- | --- | --- |
| | None | 154 to 160 | 2.1 to 3.1% |
| Our rule for floods misfires (it was on 75% of the time) | The rule is off | 156 to 180 | 2.6 to 3.8% |
| Our own bursts overflow the queue | And 10 ms of catching up, not 300 | 159 to 176 | 2.5 to 3.6% |
| Grants wait behind lost packets, or the windows are too small | And windows twice as large | 172 to 187 | 1.8 to 2.9% |
| Writes gather in the kernel | And frames of two packets, written only to an empty socket | 183 to 197 | 1.3 to 1.7% |
| **The rates add up to more than the link** | Large windows, and each socket held to 0.305 of the link | **226** | **0.0%** |

So our first guess, that grants need a connection of their own, was wrong. They stall only because packets are lost, and
none need be. Earlier, BBR had stored at 50 to 77 kB/s. Limiting each socket to what the others leave (`f97e0a5`) had given
129 to 150: a sender cannot know what else arrives at the receiver.

## Paces

A fixed third would slow a lone transfer, so the receiver divides its link four times a round trip, by urgency and by what
each sender lately sent. The pace travels as a grant for call 0, which release 0.2.0 ignores. A link is long from 0.3 s
and 64 packets in flight.

Whole merges of 5.8M parameters on eight machines, with a floor of about 190 s. One run each.

| | Window | Packets that a site sent again |
| --- | --- | --- |
| Grants alone | 337 s | 950 to 1,180 |
| Paces, frames of four packets | 218 s | 100 to 160 |
| Paces, frames of two, and a peer's answers in the order offered | 206 s | 25 to 40 |
| One site dies silently after 60, 100, 142 or 165 s | 241, 232, 213, 209 s | 20 to 120 |
| It dies after 60 s, and senders always make up for 50 to 150 ms of lost time | 284 and 294 s | 230 to 620 |
| It dies after 60 s, and they make up for 300 ms until the first losses, then for 20 (shipped; two runs) | 239 s | 35 to 190 |

The last rule is for deep queues and busy machines, where never making up for lost time cost another 1 to 8%.

With 0.5% of packets dropped at random, four machines stored at 193 to 208 kB/s, against 112 to 137 with grants alone.

At the real size, with a power cut and 2.5 models, the merge now takes 1.10 times its floor.

`skerry plan` needed no change. Its 1.08 times the floor had been right for a link that is kept full.

## What it costs

Cells are time and overhead, as in [the transport's journal](transport.md): the range over three machines, with both
schemes side by side, at `02bc230`. Raising `_LONG_ROUND_TRIP_S` gives grants alone.

```sh
python -m benchmarks.links patterns --rate-bytes-s 250000 --round-trip-s 1.2 --link-s 60 --patience-s 15.8 --queue-ms 40 --queue-ms 500
```

| Queue | | store | sum | latecomer |
| --- | --- | --- | --- | --- |
| 40 ms | Grants alone | 1.46-1.50, 11% | 1.41-1.45, 13% | 1.16-1.17, 12% |
| | Paces | 1.12-1.14, 6.9% | 1.15-1.17, 12% | 1.11-1.12, 12% |
| 500 ms | Grants alone | 1.04, 6.6% | 1.05, 7.3% | 1.03, 6.8% |
| | Paces | 1.07-1.08, 6.5% | 1.05-1.06, 7.8% | 1.06, 8.9% |

- **A deep queue loses 1 to 4% of its speed.** A latecomer there also sends two fifths more packets, most of them
  acknowledgements of packets that come one by one.
- **Thirty senders still overflow a short queue** now and then, since two packets from each may meet.
- **Paces suffer more from a starved processor.** With twelve trials on eight cores, *store* took 1.34 against 1.17.

## Two faults of the gauge

**A false alarm.** One healthy site of eight called its link slow, 14 s into the merge, while TCP was still opening its
windows. The gauge now watches for 40 round trips first, which changes nothing at 100 ms.

**A missed alarm.** A test of a slow emulated link once timed out, and we blamed the load. The cause was a race between
dials. When both directions shared one connection, the peers' grants waited behind their data in the emulated downlink, so
the slow site had too little to send to feel any strain. A real link would have delayed its acknowledgements. A flooded
emulated downlink now counts as strain. Before, 12 of 30 trials had not noticed after 25 s; now all 30 do within 6 s.

## One scheduler

Two schedulers were two things to tune and to explain. We first tried paces everywhere, with their round trip stretched to cover the queue. Cells are time
and overhead at 500 kbit/s and 0.1 s, with 6 s of payload, one trial each.

| | store | sum | latecomer | sum with two slow sites |
| --- | --- | --- | --- | --- |
| Grants | 1.15, 11% | 1.16, 12% | 1.00, 11% | 1.46, 17% |
| Paces, as if the round trip were 0.3 s | 1.16, 18% | 2.02, 86% | 1.19, 135% | 3.65, 99% |
| As if 1 s | 1.14, 13% | 1.53, 33% | 1.22, 86% | 2.84, 47% |

Thirty senders at an even pace all send their first frames together, and a small answer is over before any feedback. So grants had to stay. What they lacked on a
long link was only that a sender paid its debt at once. If it pays at its debt divided by a fixed time, the senders' rates add up to that of the grants, with no message
and no estimate. At 2 Mbit/s and a real 1.2 s, with 40 s of payload:

| Queue | | store | sum | latecomer | one sender |
| --- | --- | --- | --- | --- | --- |
| 40 ms | Paces | 1.15, 7% | 1.23, 14% | 1.15, 16% | 1.56, 7% |
| | Debts paid over a quarter of a round trip | 1.39, 11% | 1.34, 14% | 1.10, 11% | 1.17, 8% |
| | Over half of one | 1.34, 11% | 1.31, 14% | 1.10, 10% | 1.28, 7% |
| | **Over a whole one** | 1.14, 8% | 1.20, 12% | 1.11, 10% | 1.47, 7% |
| 500 ms | Paces | 1.09, 7% | 1.07, 8% | 1.07, 9% | 1.56, 7% |
| | **Over a whole one** | 1.09, 7% | 1.09, 8% | 1.06, 8% | 1.47, 7% |

A lone sender is held back by its two pulls, which no longer cover the delay. So a long link now has three under way. The change removed about 200 lines.
