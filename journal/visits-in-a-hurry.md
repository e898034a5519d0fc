# Whole passes when time is short

**Decision:** the baton goes on before the owners have stepped. A fleet whose passes are limited by time also waits a quarter as long for stragglers, and gives slow links nothing to own.

## The problem

In [a storm on 600 real nodes](visits-on-machines.md) a visit took 11 s for 2.2. The run made half of its passes, scored 91.3 for 97.1, and took 82 minutes for 50.
The fault simulator could not show it: it lost no packets, and every site knew its own link's speed. It now has `Weather.packet_loss`. With that, and the link's own gauge off, a visit took 8.1 s.

## What each change gains

One simulated run each, of 99 sites in three cells, with each site offline for 15% of the time. Each row adds to the one before, and a tenth may be chance.
The small model has 1.1M parameters, 16 Mbit/s, 3% of packets lost, a tenth of the links ten times slower, spells of 20 s, and 191 s for 60 passes. The large one has the real size, spells of a minute, and 2,968 s for 24.

| | Small: a visit | Steps, and the time taken | Large: a visit | Steps |
| --- | --- | --- | --- | --- |
| Calm | 1.6 s | 75 in 121 s | 101 s | |
| Before | 8.1 s | 27.5 in 244 s | | |
| The least grace is a quarter | 8.2 s; without slow links, 4.0 for 5.5 | 26.8 in 247 s | 173 s | 12.9 |
| Slow links own nothing | 4.4 s | 47.4 in 217 s | | |
| Roll calls count as time, and every grace is a quarter | 4.4 s | 40.6 in 189 s | 155 s | 14.7 |
| The early baton | 4.0 s | 46.2 in 190 s | 142 s | 16.0 |

A step has 2 to 3 members fewer for it. The large model still loses a quarter of its steps, to owners and holders that leave, and makes 67% of its plan where the aim is 80%.

The same members missed every short grace, such as those with a processor three times slower. So gradients get the full grace in every other lap. The table predates that.

Two things were tried and left out. Asking three random members for a lost owner's change, before its stand-ins, gained nothing (14.4 steps for 14.7).
Blocks of 256 took the small model's visit from 4.4 to 3.3 s, but they learn a little less, and the planner already picks them when calm time is short.

## On real nodes

That left the same question as before, for the same five machines: what does the storm cost now? A calm twin ran on five more. Both had the early baton before its five fixes, and the step before 2e0aa99a.

| `gearbox`, 600 sites | A visit | Members | Passes | Own held-out rows | The run, of a planned 50 min |
| --- | --- | --- | --- | --- | --- |
| Calm | 1.1 s | 32.6 | 784 | 97.2 | 26 min |
| The storm, before | 11 s | 25 | 351 | 91.3 | 82 min |
| The storm, now | 3.7 s | 23 | 608 | 95.0 | 53.5 min |

So it costs 2.2 points, where the aim is 1.5. Its steps had 55% of the calm run's gradients, and we do not know whether more members or more passes would gain more.
The passes kept to their time. The run is late by its average (126 s) and its seal (71 s, with four proposers on one machine), for which the plan has a few seconds.
One machine was lost near the end. The 453 sites that finished on the others hold the same bytes, and the busiest sent 21.6 of 22.6 MB. `fetch --wait` had the model, but had not ended a minute later.

## Leaving time for the seal

Since 67654507 each caller reads the run's clock. The passes leave a quarter more than the longer of two times: the ending's forecast, times how much slower visits are than planned, and what the average took.
That last term is a guess from three real runs, whose seals took 0.5 to 1.1 times their averages. Without a clock, the passes would not see the time that no visit counted.
They give up at most a fifth of their time, and one caller moves that by at most a quarter of the way. A calm fleet fills at most 78% of it, so no clock costs it a pass.

| 24 simulated sites, a deadline of 1,800 s, and 39 passes planned | Before | After |
| --- | --- | --- |
| All links have 45% of their rate | 1,870 s, 30 passes | 1,759 s, 24 passes |
| 40% | 1,937 s, 25 passes | 1,806 s, 19 passes: still late |

We tried 40% first, and added 45% once that had shown the bound. The rule's cost in score has not been measured.
The first version added both times, and the plan's margin too. With `--whole --churn`, seed 42027 then ended 13 minutes early, with 15 passes where it had made 20. Without the quarter, the fleet at 45% was 14 s late.

## Where steps are lost

In two simulated runs of the large model, with time to spare and spells of a minute, 3% of the parts had no step in a visit. Another 18 and 25% got no further than their newest state, mostly by one step's worth.
So owners nearly always step, and the loss is between one owner and the next. Waiting a third of a visit for a holder that has left did not pay, and was left out:

| 20 visits, on two seeds | A visit | Steps kept |
| --- | --- | --- |
| As it ships | 174 and 181 s | 70 and 77% |
| Waiting for the holder | 178 and 212 s | 71 and 78% |

When time is short, 15 visits under spells of 5 minutes kept 89% of their steps and took 125 s each, which is 88% of the planned pace. With spells of 30 minutes it was 98% and 119 s. Churn began after the average.
A second holder of each state has not been tried. It would cost about 15% more bytes.

## Slow links

The link's own gauge needs three strained connections for a whole patience. A small model's visit never gives it that, and it forgets within a lap. So members time their downloads, without the time that the peer held the request.

| Version | What happened |
| --- | --- |
| The quickest single download is under a third of the median member's | Nobody was slow. Lost packets hold every connection to a fifth of its link, so a slow one had half of the median |
| Under 0.6 of the median, and under 0.3 of the plan | Right in the simulator. On real long links downloads share the downlink, and 3 sound members of 32 were slow |
| The same, among [2,000 real sites](visits-at-scale.md) | Half were slow. Only owners fetch anything large, so whoever did not own looked slow, and never owned |
| **Updates only, timed together, less a round trip, and only while time is short** | Ships. A wrong guess drains the others' bytes, which ends the hurry, and so the guess. Its gradient is still waited for |

## The early baton

An owner answers for its step once it has 35% of its gradients, and holds the next owner's request until it has stepped. The roll call and the handshakes then overlap the upload, and a late owner delays only its own parts.
In a calm simulation of the real size it never fires early, since simulated flows all end together. On real links it [gained about 9%](visits-at-scale.md#the-real-size).

An independent check found five faults in the first version, such as a second cell without trainers, which sent the baton back in time to cancel every step. [The audit](audit.md) has them.

## A wrong diagnosis

We had blamed the fetchers' routing for a commit of 600 sites under churn being too slow to simulate. In a profile of 192 sites it is a tenth of the time. The rest is five small calls a second from each site, which a real one does not notice.
Another try at 600 sites had no manifest after 53 minutes of processor time, so that commit has been seen only on real nodes.
