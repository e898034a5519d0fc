# Whole passes at 2,000 sites, and at the real size

## The questions

1. Do 2,000 real sites, with real training and 5% killed, end on one verified model, as close to centralized training as 600 and no later?
2. How long does each stage take at 50M parameters, 2 Mbit/s and a real 1.2 s, with three cells and whole passes? They have only been simulated there, and [real long links have surprised us before](long-links.md).

One machine cannot answer either. 2,000 sites need about 200 GB. 96 sites of 50M need over 400 GB, and TCP sees the long round trip only between machines.
So the first takes 16 machines of 8 cores, and the second 96 of 2 cores, which is the least that has a site's memory.

## 2,000 sites

One run of `wakes` on seed 701, at 6f6a5d9, with 125 sites a machine, 16 Mbit/s and 20 ms. All 1,901 survivors hold one model, and `verify` recomputed the average from 1,957 contributions.
It scores 97.0, where 600 real sites scored 96.9 with the same step. There is no baseline on this much data, so the gap may be larger.

| From the cutoff | 2,000 sites | 600 sites, `gearbox`, [with the later protocol](visits-in-a-hurry.md) |
| --- | --- | --- |
| The average | 95 s | 40 s |
| A pass | 0.97 s, for a planned 0.74 | 1.1 s, for 1.4 |
| The passes are over | 2,372 s, after 2,040 | 925 s, after 784 |
| Sealed, and written by the median site | 22 and 29 s later | 20 and 23 s later |

So it ends no worse, but later: the same bytes buy three times the passes, and the plan uses the time that it is given. It passed its deadline by 3.4 minutes.
The average waits for processors: the median site took 24 s to freeze. The seal has sites killed in it, and we did not split its 20 s further.

Three faults showed only here.

- **Half of each cell was taken for slow,** by a rule that was an hour old: see [the gauge](visits-in-a-hurry.md#slow-links). The other half ran out of bytes, so the last passes had 15 members, and 1,000 visits were empty.
- **`status` heard 1,439 to 1,973 of 2,000 live sites.** All handshakes began together, so they all ended together, just past their patience. Asking again while answers were still coming
  did not help by itself (1,427 to 1,992), since none had come yet. With 32 beginning at a time as well, six tries heard all 2,000, in 7 s on 8 busy cores and 12 s on 2 (50e60fd0).
- **331 live sites gave `fetch` no summary,** and 35 of 600 in a later run. The three that we looked at had passed the correction on until they had no bulk bytes, which took the observer's share.
  Its small answers may now take up to half of the last reserve (68be53c1).

`fetch --audit` listed its folder for each file. Without that, `--audit 8` took 19 s at 600 sites, of which 30 were dead. At 2,000 the sites stopped before it ended.

## The real size

One run at 5e25bdc6, on 96 machines of 2 cores in three cells, shortened to 7 passes. One machine was lost after the second. All 95 others hold the same bytes. We did not recompute the average.
A floor is the busiest link's bytes with their hops, and has no gradient.

| | Measured | Floor | Times that |
| --- | --- | --- | --- |
| The average | 77 s | 35 s | 2.2 |
| The first visit, which fetches nothing | 76 s | 22 s | 3.5 |
| Each of six more | 123 to 140 s | 67 s | 2.0 |
| Gathering the states, and copying the result to two cells | 1,447 s | About 660 s | 2.2 |
| The seal, until the median site has written | 274 s | 155 s | 1.8 |
| **The whole merge** | **2,668 s** | **1,270 s** | **2.1** |

Of a visit, the roll call takes 7 s, the state 21, the changes 50, the gradient 12, sending it 29, and the last few owners 14. Links carry bytes for half of a visit.
Short flows on a long link get about 70% of it. The planner says 87 s and the fault simulator 101, so **figures of passes in simulated weather are optimistic.**

- **The first try gave all 200 parts to one owner,** which would have taken ten minutes a visit or more. Each part was too small to matter, so each joined the one largest. In tests and in the simulator the largest size had always been the usual one (5e25bdc6).
- **The result's maker sent it 4.5 times.** A child in its binary tree gets half of a link, which is just what counts as lagging, so all turned to helpers.
  Expecting half took the busiest site from 3.6 to 2.9 copies in the simulator (364e24db). It has not been timed on machines.
- With [the early baton](visits-in-a-hurry.md#the-early-baton) and the mended gauge, the second and third visit took 114 s each, for 123 and 128. We ended that run there.

At 114 to 130 s, half of a 72-hour run holds 900 to 1,050 passes. That is about what 5 models pay for, so weather costs passes at this size.

## Not built

- **Owners from the next cell.** They would fetch the state while the members fetch changes, and step and follow in one place. That takes the state off the critical path, for perhaps a fifth. It needs new rules for every fault.
- **Two visits at once,** with gradients one step stale. It could halve the time, but each state travels twice, which is 10 to 17% of the bytes, and a stale step cost the study up to 2.8 points.
- **Writing the result where the states are,** as a change from each cell's view. It would save most of 24 minutes and about 0.17 M a site, which is 1% of the time and perhaps 0.1 point.
