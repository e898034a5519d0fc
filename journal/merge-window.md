# Keeping links busy while sites crash

## The problem

The merge cannot beat its floor: the busiest site's bytes over its uplink. Without faults it is easy to come close. With
5% of sites killed, the first version took twice the floor, although repairs add only a fifth to the bytes of a few
sites. The simulator's timing mode showed where the time went, by logging every pull.

## One mechanism for every transfer

We considered pushing copies and slices, as an all-reduce does. Pushing needs the sender to know who has taken over from
a dead site, and so needs agreement on who is dead. Pulling from a fixed list, where asking a substitute is what makes it
do the work, needs none. Storing, summing, spreading, restoring a lost copy and serving a latecomer are then all
`merge/supply.py` with a different list. The one danger is a circle of sites that wait for each other, which is ruled out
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

[Performance](../docs/performance.md) has the figures on real sockets.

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

## What promise 2 makes unavoidable

Let C be one contribution, 0.35 T here. When a keeper dies late in storing, its three group mates must each send one
more C to a substitute, and a third of the dead site's slices. That is 5.3 C before anybody's sum is complete, against
4 C: 0.45 T more, plus the time to notice the death. With 30 deaths in 600, some group nearly always pays it. So about
1.3 times the floor is the best that three whole copies allow, and two deaths in one group cost more.

A site at quarter speed needs 1.4 T to send its contribution once, and no sum is complete without it. Its group mates
also take over its keeping. The other sites can therefore not finish before about 2.5 T, or 1.25 times the floor, unless
the slow sites are excluded. We chose to wait for them.

## Not built

- **Putting off the repair until the sum is served** would take 0.35 T off the critical path on paper. It leaves a
  contribution on three disks for longer, and often unsaved, so we kept the repair.
- **Open chains of keepers** would spread a death's repair over nine sites, not three. They lose data far more often in
  wide outages; see [cells](cells.md).
- **Priorities between bulk flows.** With two or three cells, the sums that cross cells are large and share the link
  evenly with the spread, which costs about 0.2 T. With 18 cells each is a few kilobytes.
