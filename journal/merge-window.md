# Keeping links busy while sites crash

## The problem

The merge cannot beat its floor: the busiest site's bytes over its uplink. Without faults it is easy to come close. With
5% of sites killed, the first version took twice the floor, although repairs add only a fifth to the bytes of a few
sites. The simulator's timing mode showed where the time went, by logging every pull.

## One mechanism for every transfer

We considered pushing copies and slices, as an all-reduce does. Pushing needs the sender to know who has taken over from
a dead site, and so needs agreement on who is dead. Pulling from a fixed list, where asking a substitute is what makes it
do the work, needs none. Storing, summing, spreading, restoring a lost copy and serving a latecomer are then all
`merge/pieces/supply.py` with a different list. The one danger is a circle of sites that wait for each other, which is ruled out
by letting an awaited site ask only those that rank before it.

## What we tried

`python -m simulator timing`, 500 kbit/s, about 10.5 bits, a floor of 2.0 to 2.1 T. These are single runs, with the
simulator's model of the link. The fleet changed between the first row and the rest, so compare the first row loosely.

| Version | Sites, round trip | No faults | 5 to 6% killed | 5% at quarter speed |
| --- | --- | --- | --- | --- |
| Start pulling slices on a timer (`48b63dd`) | 200, 1.2 s | 2.46 T | 4.12 T | 9.82 T, and 2 slow sites excluded |
| Pull once the owner is nearly stored; own third first; a substitute need not hold up the decision (`a010f58`) | 96, 1.2 s | 2.39 T | 3.58, 3.95 T | |
| The same, with killed sites back sooner (`1f33092`) | 96, 0.1 s | | 3.43, 3.06 T | 3.34 T |
| Substitutes do not relay; redo work before being asked; deal out the spreading | 96, 0.1 s | | 3.19, 3.38 T | 3.72 T |
| The same without a bug in dealing out, and slices pulled when storing is due | 96, 0.1 s | 2.43 T | 2.81, 2.78 T | 2.93 T |

- **The timer was a wrong guess.** We thought that overlapping the sum with the end of storing was free, as the link has
  the same work either way. But 31 flows of slices starved 9 flows of storing, so the median site was stored at 1.44 T in
  place of 1.12 T, and every death in between cost a repair. For a slow site it was worse: each slice that a keeper was
  asked for became one more pull from that site's thin link.
- **Never pulling early was wrong too.** A site whose downlink was busy keeping an extra copy announced late, and its
  uplink idled. So a site announces when it is nearly stored, or when it should have been.
- **Splitting a copy in thirds did not get it off its site sooner,** as we had claimed. The owner's link was shared with
  its relaying, so its last byte still left last. It took an explicit head start for each keeper's own third.
- **A substitute as a relay stalled the healthy keepers,** who waited for pieces that it did not have yet.
- **One death delayed a whole seat in every cell,** and that seat's members then still had the whole spread to send.
  Passing pieces through a second member, a different one for each piece, costs 3% more bytes in the spread. The first
  attempt made things worse: it chose that member after moving slow sites to the end of the list, which gave one site
  540 pieces in place of 280.
- **A restarted site took its work back** from substitutes that had nearly finished it. It now steps back, as a slow site does.

## Two false alarms that only real sockets showed

The first timed comparison gave 2.85 T without faults, where the simulator said 2.4, and with slow sites nobody finished.
The sites' logs showed healthy keepers being replaced, at the cost of a whole contribution each.

- A substitute keeper's full downlink delayed its acknowledgements, so it called its own link slow. It now does so only
  if little moves in either direction.
- A rule added for full disks replaced any keeper that got no piece for a grace period. But while the sum is pulled, one
  batch gets a thirty-fifth of the link and takes longer than that. Waiting a store's time more brought 2.91 T to 2.60 T on
  the same seed.

## Why 600 sites were so much worse than 96

At `0201c12`, 600 sites with kills took 4.22 T where 96 took 3.2, and one earlier run had stalled past 6.4 T. We logged
every pull, timeout and TCP counter of real fleets. There were three causes, and the simulator has only the first.

1. **The worst group sets the time.** With 30 deaths among 150 groups, some group usually loses two members. Seed 222 has
   three such groups. We copied its worst four cells' faults into a fleet of 134, which reproduced most of its delay.
2. **A flooded downlink did not recover.** Each peer may owe one grant, and thirty grants are nine times the link's queue.
   When their senders fell idle together, the lost packets came again on top of new grants at the full rate. One run of 66
   sites had 42 healthy peers counted as down and 15 healthy sites calling themselves slow. That is the likeliest cause
   of the stall, but the stalled run left no such log, so it is not proved. See [transport](transport.md).
3. **The machine.** A busy daemon took 4.3% of a core, so 600 took 26 of 32. The profile was flat: the cost is waking up
   150 times a second. Letting timers wait for the next packet brought it to about 2.8%.

## What we changed

66 sites on real sockets, seed 2, with four kills during storing. Single runs on a shared machine; the floor is 2.19 T.

| Version | Manifest | Window |
| --- | --- | --- |
| `0201c12` | 2.17 T | 3.14 T or a little more |
| Transfers ranked; a substitute's copy comes after the decision, from the whole cell | 1.44 T | 2.7 T, but with the flood above |
| No grants beyond the window while packets are lost | 1.39 T | 2.82 T |
| Under loss, debts must fit the queue; a missing passer's pieces dealt out evenly; a restarted site serves its own slices (`2789f65`) | 1.39 T | 2.64 T |

That last version took 3.51 T at 600 sites on seed 222. Its two-death groups left every other link idle for 0.45 T.
So slices now move in three batches, and the first can spread while the last are pulled. A member that still owes more
than a slice is spared its passing on. A restarted keeper is taken back, since it has most of its pieces. With those,
`c1c9d46` took 3.02 T, on another seed.

- **Repair had been the critical path for no gain.** Each mate of a dead keeper sent a substitute one more contribution,
  C, before anybody's sum was complete. But serving its slices takes no longer, and also leaves a further copy, spread over
  the cell. So the substitute now pulls from those workers, with the lowest rank, and the mates pay next to nothing.
- **The price is that many of those mates are never "saved".** At 600 sites, 556 were saved of 594 in the model. The third
  copy advances only on idle links, which is when the merge is stalled and the copy could matter. Ranking it above the
  spread would finish it, about 0.3 T after the sums that it protects, and delay the substitutes by as much. We did not
  run that. Losing such a contribution still takes the dead keeper and all three holders.
- **Handing work away is easy to overdo.** Sparing every member that was half a slice behind, and every restarted one, left
  26 of one cell's 34 members to do all of its spreading. That cell finished 0.2 T after the others.
- **A worker's request made a keeper fetch directly,** so a slow site sent its last pieces twice. Only a fellow keeper can
  close a circle, so only its requests do that now.
- **A site that died with its three thirds out was excluded,** because no keeper was whole yet. Keepers now report their thirds.

## What promise 2 makes unavoidable

C is 0.35 T here. One death costs its three mates a third of its slices each: 0.12 T. After two in one group, each
survivor must first give a substitute a whole copy, and serves up to two contributions' slices: up to 0.7 T more.

A site at quarter speed needs 1.4 T to send its contribution once, and no sum is complete without it. The other sites
can therefore not finish before about 2.5 T unless the slow sites are excluded, and we chose to wait. With 30 slow sites,
some group nearly always has two. At 600 sites the last was stored at 2.12 T, and the others finished at 3.28 T.

## The last tenth

At `c1c9d46`, 600 sites without faults lost 0.45 T to the floor, and we blamed the machine. We
logged every pull of every site, and its interface counters and processor time every two seconds. Fleets had 19 sites to a
core, as 600 have on 32 cores. Each row is one verified run, on its own seed; [performance](../docs/performance.md) has the
final figures.

| Version | Sites | Frozen by | Window | Over the floor |
| --- | --- | --- | --- | --- |
| `c1c9d46` | 600 | 0.10 T | 2.66 T | 1.20 |
| Freezing in one pass; a peer's answers in the order offered; sums ranked above slices | 450 | 0.07 T | 2.57 T | 1.15 |
| One answer at a time, round the cell (`6cbd6c7`) | 416 | 0.05 T | 2.49 T | 1.12 |
| The same, 5% killed | 400 | 0.04 T | 2.82 T | 1.27 |

- **The three batches of slices had never overlapped the spread.** A downlink served a peer's smallest answer first. The
  batches differ by a few random bytes, so from some peer the first came last, and no sum was ready before all slices were
  in. Links then idled for about 5 s.
- **Mending that alone gained nothing:** 2.37 T before and after, with 36 sites in two cells. A cell's sum had the rank of a
  slice, and so a fifteenth of the link: 8 s for each hop. Cell sums, and a total's first two hops, now go first.
- **Freezing rounded most pieces twice.** It encoded all of them a little too finely, and then coarsened one after another.
  Choosing the level on the way, and reusing zstd's contexts, took it from 138 to 65 ms, and building the model from 61 to 36.
- **Thirty fair shares waste more than a few full ones.** Each downlink granted its peers in turns, so every flow was two
  packets a second. Now it finishes one answer before it begins the next, starting from the site's own place, so that sites
  favour different senders. A peer that still owes a grant is passed over. That is the difference from "a few peers at a
  time", the worst idea in [transport](transport.md), where receivers queued at the same senders.

`python -m benchmarks.links patterns --pattern sum`, alternately on an idle machine, six trials each. Cells give the time
over the floor, and the overhead in bytes.

| Link, real round trip | In turns (`0e5f2ed`) | Round the cell (`6cbd6c7`) |
| --- | --- | --- |
| 500 kbit/s, none | 1.16 to 1.24, 11 to 16% | 1.06 to 1.09, 10 to 11% |
| 500 kbit/s, 0.1 s | 1.13 to 1.19, 12 to 14% | 1.07 to 1.11, 11% |
| 500 kbit/s, 1.2 s | 1.10 to 1.11, 10% | 1.09, 10% |
| 2 Mbit/s, 0.1 s | 1.04 to 1.05, 7% | 1.03 to 1.04, 7% |

The first such comparison showed nothing, because the benchmark ranked its pulls as a keeper's, which still go in turns.

These lost, in one trial each on two cores, where turns took 1.27 and going round the cell 1.10. Their code was not kept.

| Option | Time |
| --- | --- |
| Go on granting while packets are lost | 1.23 |
| Let a downlink make up for 0.05 s of lost time, not 0.3 s | 1.25 |
| Pace each socket to 30% of the link | 1.29 |
| Grants of 6 kB, not 9 | 1.20 |
| Round the cell, with two grants to a peer before it is passed over | 1.13 |

**What is left** of the 18 s over the floor, at 416 sites: 4 s from the last step until links are full, 6 s of bytes that
the floor leaves out (tranches, resent packets, and 170 pulls a site that come back empty), about 4 s of links a little
short of full, and 4 s between the median site and the last.

**The smaller fleets flattered.** At the full 600, three seeds each gave 1.14 to 1.18 times the floor without faults, and 1.33 to
1.44 with kills, where 400 sites had given 1.12 and 1.27. With kills, the last site was stored at 1.7 to 2.0 T against a median of
1.21, and the rest took a further 1.0 T or more. A whole run with kills on 60 machines, with four times the cores, took 1.30.

**The processor.** A site's merge takes about 6 s of a core, so 1,000 sites need some 190 s of 32 cores, or 2.9 T, however it is
scheduled. We then measured 2.81 T on one machine, and 2.41 T on 60. The profile is still flat: reading a socket is the largest item at 17%, and choosing whom to ask is 2%. In the
simulator that choice was a third of the time while storing, since a keeper routed every piece again whenever it was asked how far it was.

## Adding within a group of keepers

`python -m experiments.merge.group_sums window --sites 64 --seed 301`, beside `benchmarks.fleet`, at `5d68c42`, which has the
script. It patched the merge's private methods, and no longer ran, so it has gone. One verified run each, on a busy machine. Cells give the window, and what the busiest site sent.

| | Slices of each contribution | Sums of each group |
| --- | --- | --- |
| 11.4 bits, no faults | 2.51 T, 2.33 M | 2.22 T, 2.05 M |
| 11.4 bits, 5% killed | 2.75 T, 2.40 M | 2.76 T, 2.48 M |
| 3 bits, no faults | 1.00 T, 0.89 M | 0.94 T, 0.80 M |

It wins 11% without faults, and nothing with kills. A group that loses a member falls back to slices, and everybody waits
for that group. The window that matters is the one with kills, and a second way to add would need its own budget rules and
fault tests. It also handles only rounded contributions, and at the default budget the planner would spend the saving
on more bits. So it stays an experiment. It is the best lead for lean budgets.

## Not built

- **Open chains of keepers** lose data far more often in wide outages; see [cells](cells.md).
- **Noticing a silent death sooner.** It takes the patience, 7 s here, plus the time for which a pull may be held. A healthy
  connection under loss is sometimes silent for that long already.
- **Ranks in the simulator.** Its links share evenly, so its timing mode overstates what a repair delays.
