# Whole passes in bad weather

**Decision:** in weather, passes, rows and members matter, and a few stale lots do not. A fleet in shifts goes on without a region early in the run. The result is kept in memory until the run ends.

## What each loss costs

Weather takes members from a step, leaves some lots stale, and spends bytes on upkeep. We had guessed that stale lots were the worst of these, because a whole model that is one step old loses three points.
These are single runs of the learning simulator, with 96 sites of `gearbox`, 1.1M parameters, 5 models and 256 rows a visit. Stale lots were put in by a patch that is not kept. Differences of 0.4 may be chance.

| | Passes | Accuracy |
| --- | --- | --- |
| No faults | 146 | 90.9 |
| 45% of the gradients miss their step | 157 | 90.3 |
| The same, with 128 rows a visit | 157 | 89.0 |
| A tenth of the blocks are one step old | 146 | 91.2 |
| A tenth of the blocks are a lap old | 147 | 91.8 |

So rows and members count, and a tenth of stale blocks costs nothing here. A lap has three steps in this fleet, and far more at 600 sites, where it was not measured.

## The storm on real nodes

96 nodes of 0.14.0 ran on four crowded cores, with kernel links of 3 Mbit/s. Each was offline for 8 s in every 53, a region was gone for two minutes, five sites died, and eight links had a tenth of their rate.
The shipped files were scored on 60,000 rows that no site had. **The storm ended 3.4 points below its twin, where the aim is 1.**

| | Twin | Storm |
| --- | --- | --- |
| Accuracy | 91.8 | 88.4 |
| Passes, of 126 planned | 135 | 103, in 106 visits |
| Members in a step, of 32 | 31.7 | 17.0 |
| Seconds a visit | 9.0 | 13.5 |
| Excluded | 0 | 0 |

Few steps were lost. The passes ended for lack of bytes, since upkeep took 3.3 MB of each site's 22.6. The fleet was also late, so members had half of their time for rows, which saved an eighth of a visit.
A gradient is now cut only as far as a quarter of a visit.

On 32 real nodes in the same weather, handshakes were 70% of the upkeep. Most come from the rule that a site dials again when a connection is stuck and quiet, in case a firewall has forgotten it.
Dialling only if the connection had been idle before it stuck cut the upkeep from 1,634 to 1,375 bytes a second. We did not keep that. It helps only in outages that are shorter than the kernel's own patience, and doubles the wait after a changed address.

## Keeping connections

We ran the storm again on 0.15.0, before and after one change, with `--links kernel`. The two runs overlapped, on a machine whose load was over 100, so their times say little. Each is one run.

| | Before | Connections are kept |
| --- | --- | --- |
| Accuracy on 60,000 fresh rows | 88.1 | 89.3 |
| Passes, of 126 planned | 94 | 105 |
| Members in a step, of 32 | 18.5 | 19.3 |
| Upkeep of the mean site | 3.54 MB | 1.97 MB |
| Dials of a site in one minute, by the kernel's count | 32.5 | 9.4 |
| Seconds a visit | 17.8 | 14.9 |
| From the cutoff to the end | 34 min | 32 min |

Both ended for lack of bytes, with 91 sites on one model, and over 20 minutes past the deadline of a 12-minute run.
A calm twin with enough processors made 140 passes of 3.1 s, ended in time, and scored 91.7. So **the storm costs 2.5 points, where it cost 3.7 and the aim is 1.** The change may owe some of its gain to chance, and the storm some of its loss to the load.
Another twin, which shared the overloaded machine, had time for only 84 passes and scored 88.9. No storm has run on a quiet machine.

Every outage looked like a firewall that forgets, or like a path that drops full packets, so each busy connection was dialled again. Merely not dialling is no cure, because the kernel doubles its waits. After an outage of 8 s it gives up before its next try.
Linux 6.15 lets a program bound those waits (`TCP_RTO_MAX_MS`). A stalled connection now tries four times in a patience. It is dialled again early only if it has never outlived such a pause, or never carried a full packet.
The bound holds only during a stall, since a crowded link's round trip may be longer than it. On older kernels a site dials as before.

It has a price. If a site's address changes during a short outage, or a path begins to drop full packets in the middle of a connection, the calls on it fail and the site dials after two patiences. It used to dial after one. Outages of over two patiences gain nothing.

We did not build these:

| Option | Why not |
| --- | --- |
| A smaller handshake | Its TLS messages have 1.9 kB, of the 2.8 that it costs. Only the two copies of the authority's certificate could go, and Python cannot turn those off |
| Resuming TLS sessions | A ticket holds the caller's certificate and travels twice, so we estimate that it saves under half |
| Moving a TLS session to a new socket | It would work on any kernel, but both ends must keep and meter what is unacknowledged |

## Slow callers

The baton goes to the first member that answers, and that member sends some 65 rosters. On a link with a tenth of its rate, those take longer than the members' promises last. Owners then ask members that know of no visit, and step without them.

| In the second run above | Visits | Seconds | Members in a step |
| --- | --- | --- | --- |
| A sound member calls | 99 | 13.9 | 20.2 |
| A slow one calls | 11 | 24.0 | 10.9 |

With `experiments/visits/slow-callers.patch`, which applies to b4424eee, members that the last roll call found slow leave the next one to others. On real nodes, slow sites then called 1 visit of 47. That run was stopped halfway, so it has no score.
**It is not merged.** It shifts the timing of fault stories, so that one which shows an open bug passed by chance, and we had not run all the others. It should buy about 5% more members.

## What is left

A sound visit loses a third of its members. Five sites are dead by the end, eight are slow, 15% are offline at the roll call, and more leave before they have sent. Only shorter visits, or gradients that may join the next step, would win some back.
The fleet also spends as much on a visit of 19 members as on one of 32, since every member needs every change. And the average takes about two minutes in place of 3 s, because its stages wait for absent sites one after another.

## 600 sites, in shifts

The whole job takes three hours to simulate, so this run had a budget of 1.8 models, which buys 13 laps. Its 20 hours leave the passes the same share of spare time as the real job has.
Spells of ten minutes began after the average. A region was dark for two hours, and 30 sites died. The code was that of 0.14.0, with only the change to greetings below.

```sh
python -m simulator churn --whole --parameters 50000000 --layer-width 1760 --sites 600 --duration 20h --budget 1.8 --told --spell 10min --dead 5% --region 2h 2h --calm-average
```

The mean weight took **225 steps of 234 planned, or 96%.** About four were lost with their owners, and the bytes ran out before the rest. No cell was skipped, the passes never waited, and all 570 survivors finished in time and within their caps.
A visit took 184 s in the mean, where the plan said 178. One by a cell that joins a shift took 200 to 420 s, and others mostly 110 to 200. Shifts had three laps here and have eight in the real job, which should do better.
No run of 600 sites had spells of a minute.

With a core, the average's repairs took under 1 MB a site among 100 sites in spells of a minute. The 11 MB of a model without a core remain.

## The time of a pass

The simulator dealt this model into 12 lots where the plan has 16, so it had overstated the gathering by a third. With that mended, a calm pass takes 117 s against a floor of 108. [The manual](../docs/performance.md#the-real-size) has each step.
The next roll call already overlaps the last gradients, and only 2 s of it are left on the critical path. So calling owners and members earlier was not built.

These runs have 100 sites, 50M parameters and spells of a minute. Each has 30 visits, whose mean is good to about 5 s.

| | Seconds a visit | Members in a step | Stale gradients |
| --- | --- | --- | --- |
| As it was | 187 | 24.5 | 8% in the whole run |
| The baton goes on once 80% of the lots are near, and late lots get 37 s more to be fresh | 178 | 24.5 | 9.1% |
| And a member whose relay has left asks a mate, and not the owner | 181 | 24.3 | 7.3% |
| **In place of both, an owner steps only once the next visit wants it, or all members have come** | 183 | 26.1 | 9.6% |

The first two were not kept, since the wait for late owners only moved from the baton to the members. The last uses that wait, in which most owners had stepped and stood idle.

## A site that leaves near the end

Time that outages have cost is made up, but only up to the planned passes while a site is away. That limit came at once. On 8 real nodes under churn, the progress went from 0.86 to 1 in one visit, so only one cell counted as having finished, and `verify` failed a sound model.
Past the planned count there would have been no last visit at all. The limit now leaves one lap, within the time that is still to be made up.

## A dark region

The passes waited 4.7 of six hours for a region, in a run whose small budget left it days to spare. The real job has less than a fifth of its time to spare, which is the least that any wait needs, so it would hardly have waited.
But a wait in the first hours still takes the time that a later outage needs more. In shifts, most cells rest for hours anyway, and the fleet measures whether that harms it.
So such a fleet now makes up to a sixth of its passes without absent sites, until it is half done. The schedule goes back when they return, as before.
In the learning simulator, 64 sites in eight cells had a tiny model, one make each, and a quarter of them away for a fifth of the time. Waiting scored 33.3 and 31.4 on two seeds, and going on 34.3 and 33.2, with 345 passes for 320.
That model is far from trained, so this shows only that going on does no great harm. A later or longer outage is still waited for.

We first gave that rule to every long run. But in a fleet of twelve, a third of the weight is four sites, and nothing shows that their rows are like the others'.

## The lost result

The result was on the disks of two cells, and in memory only once it was sealed. Now every site that writes or fetches a model keeps the last one in memory, and writes it again when its disk has lost a chunk.
The cells' decisions are kept in the same way, since a restarted site could not finish without them. If all of those sites also restart, the result is still lost. The owners would have to keep their states until the seal, and the seal would have to send the fleet back to them.

## The simulator's speed

A visit of 100 sites in weather makes 11,000 calls and 200,000 callbacks, and no function takes a fifth of that time. Python 3.13 runs it in 5.2 s, where 3.11 needs 7.6.
Two fifths of the calls were greetings, some of them to peers whose answer was arriving. Arriving bytes now count as a sign of life, on real nodes too. At 600 sites, half of the start went into waking every dial at each new connection, which is mended.

## Seeds that still fail

Of the seeds in [the last sweep](recovery-for-0-14.md), 44002651 and 45001253 now pass. Five still fail, and all have sketched passes. In 31003285, 45002822 and 62000173, `finish --quick` meets a fault. In 33000257 and 44002641, one site's lost or copied disks spend its budget.

Two stories failed when other changes moved their faults, and both showed a real flaw. A heavy site whose full disk had delayed its hand-over was taken for a slow link, and missed eight sketched passes.
And a member that had learned from a mate that its link to another was broken went on calling visits, which left that one out.

One more byte in each greeting made ten stories fail. A standby that had begun late dropped each step's download when a later visit began, and so never caught up. It now finishes them.
And the first pass began a moment before a member with a class of its own had the average. Three other flaws are kept as expected failures in `tests/simulator/test_other_timings.py`.

## Owners among the members

By the planner's costs, standing owners without standbys might be as cheap for a small model in a large fleet. But a lot would then stand still for its owner's whole outage, and most of the branches in the code would remain. It was not built.

## The damped step, with deaths

128 real nodes ran the storm's task with `turns = "whole"` and seed 8117, so the step was damped by default. Six of them died silently during the merge.
All 122 survivors ended on one model, which `verify` passed, and none was excluded. It had 188 passes for 156 planned, and scored 92.7 on 60,000 fresh rows. The busiest site sent 21.4 of 22.6 MB.
It ended five minutes after its deadline of 16, since the rehearsal's plan gave the passes 20 minutes on this crowded machine. There was no twin.
