# Whole passes on 600 real nodes

## The questions

Whole passes work on a few dozen processes of one machine, and at 600 sites in both simulators. That leaves two questions.

1. Do 600 real nodes, with real training, gossip and packets, end within a point of the learning simulator, on one model and within every budget?
2. What do churn, lost packets and slow sites cost a hard workload, beside its calm twin?

One machine cannot answer them. 600 sites need over 44 GB and two hours there, and their passes are then timed by the processors, so faults would strike at other moments than on real links.
The smallest cluster that holds three such fleets at once has about 12 machines of 8 cores. Only one cell of a fleet works at a time, so fleets can share it.

The steering and the last visit changed while the first fleets ran. So two more fleets ask the first question again of that code, on `wakes`, and on `pumps`, whose balanced draws no large fleet has made.

## The answers

13 machines of 8 cores, with packets of 1,500 bytes. Two calm fleets shared eight, and the stormy one had five. This is 551fe5f, on seed 701.

| | Real nodes | The learning simulator | A visit, where 1.4 s are planned | Members in a step, of 33 |
| --- | --- | --- | --- | --- |
| `gearbox` | 96.8 | 97.0 | 2.2 s | 32.5 |
| `loads` | 95.7 | 96.0 | 2.1 s | 32.5 |

Both ended on one model at all 570 survivors, with the average recomputed and every budget held. The simulator's runs have a later step and 64 local steps, so the two columns are not quite twins.
Of a visit, 0.35 s go until the owners have their changes, 0.75 until gradients are ready, 0.8 until the step, and 0.25 until the next roster.

The stormy `gearbox` had each site cut off for 20 s in every 133, a tenth of the links ten times slower, and 3% of packets lost between machines.
Its average took three minutes, with 475 contributors. **A visit then took 10 s, so the fleet cut its passes to half and still missed its deadline.** Steps had 25 members, and views were 99% fresh.

- With a site always missing, each of four waits runs to its least grace of 1.1 s. That is a third of the plan's patience, which does not shrink with the link. At the real size it is 5 s of 100.
- A state of 400 kB took from 0.3 to 10 s on one lossy connection, and the whole cell waits for each of a small model's four owners.
- Slow sites were in time often enough not to count as slow, and then were made owners. Nothing measures a member's rate.
- One owner whose own updates were stuck held a visit for 30 s. It now steps without them, which has not been measured.

It ended after 82 minutes of a planned 50, with 351 passes, and `cut_short` said why. All 570 survivors reported one digest, and the busiest sent 18.3 of 22.6 MB.
**Their own held-out rows scored 91.3, against 97.1 in the calm twin.** `verify` was not run on it.

### The second two fleets

These ran aaeb204 with default settings. One machine was lost for good after the cutoff, for a reason that we do not know. It had 75 sites of each fleet, beside the 5% that were killed.

| | Real nodes | The learning simulator | Centralized | Passes, of 774 |
| --- | --- | --- | --- | --- |
| `wakes` | 96.9 | 96.5 | 99.0 on other seeds | 770 |
| `pumps`, balanced | 96.5 | 96.7 | 99.1 | 766 |

All 497 survivors of each held the same bytes, and none sent over 4.74 models. Without the lost machine's records, `verify` could not recompute the averages.

### After tuning

[The tuned step](tuning-whole-passes.md) had only been simulated, so five machines that had just run [a storm's calm twin](visits-in-a-hurry.md#on-real-nodes) asked the first question once more, at 61b91c37.
`wakes` scored 97.56 on the task's held-out rows, against 97.14 in the simulator and 99.34 centralized. In the simulator only 64 sites had trained, for 64 steps, which may be the difference.
All 570 survivors reported one model to `fetch`, and the busiest sent 20.2 of 21.5 MB.
