# A site's own contribution comes first

**Decision:** rank every answer by what is lost if it is refused, and put a site's own two copies above its share of the
sum. Put off third copies when bytes are tight, and make them after the merge. Add little slack. C is one contribution.
This carries on from [running dry](running-dry.md).

## The problem

Healthy sites were excluded with a quarter of their budgets unspent. A holder kept back its share of the sum and the
spread, about 2.3 C, even from its own keepers. Its peers could have done that share, but nobody else can send its
contribution. And the slack was a multiple of C, so it shrank when the planner stopped padding the precision, while a
restart costs the same whatever C is.

## The design

`merge/keeping/send_policy.py` has the ranking, as pure functions. A site that cannot pay for both its own copies and its
share says so, and hands off the share. If most members say so, nobody can take it over. The share then comes first, and
contributions are decided with the copies that they have. An earlier attempt let every site dip into its share, and failed
in just that case.

Finished sites used to stop keeping. They now go on, with bytes that have no other use. We considered calling a
contribution saved once three peers hold the model. That is free, but `verify` and the audit rest on real copies.

## What restarts cost

`python -m experiments.merge.restart_waves fleet` restarts a cell of 32 three times, with 11.5 MB for a commit that takes
8.5 MB without faults. Means of four seeds, in kB a site. Each row adds to the one above.

| Version | Finished | Forfeited | Upkeep |
| --- | --- | --- | --- |
| Own contribution first | 0 of 4 | 1,200 | 1,780 |
| Renew a tranche only as early as the link needs; after a restart in the commit, at most 3/8 of a tranche | 1 of 4 | 570 | 2,060 |
| Defer repairs in any degraded cell | 1 of 4 | 570 | 2,080 |
| A larger reserve against third copies in such a cell | 3 of 4 | 560 | 1,940 |
| Ask only two keepers when that reserve is short; tranches that double | 4 of 4 | 470 | 1,790 |

The upkeep of a run that hangs includes its polls. Without the 3/8 limit, the fourth row finished 0 of 4 and forfeited
1,170 kB.

- **We guessed that handshakes were most of the upkeep.** Tranches were: 73 calls to each member, against 6 connections. A
  poll costs 11 kB in a cell of 32, so forfeits and polls together cannot go much below 1.3 MB for three restarts. A cheaper
  record of the mark, with a few fixed members, is the best lead. It needs a new argument for lost disks.
- **Refusing to relay did not save the third copy.** The keeper then asked the site, and then the other keeper. Only not
  asking a third keeper saved it.
- **Deferring repairs in any degraded cell was undone.** It made a dead keeper's mates send 4.1 C in place of 3.8. The cell
  now defers only when bytes are low, or once some member has come back.
- **Extra slack of 4% of the budget was undone.** It made the planner refuse budgets that the last release accepted. Restarts
  now get at most 6% of what would have gone to learning.

## What the seeds found

We ran only the heaviest fifth of the seeds, at times with the slack cut by 1 C.

| Fault | Change |
| --- | --- |
| A keeper with a full disk pulled pieces that it could not keep, and seemed to come and go | It pulls nothing, abstains from votes, and hands off its work |
| A site that lost its disk ten times drained its peers with downloads | It pauses before it downloads, for longer after each restart |
| A mark ran into the last reserve, and the site then lost its disk | Marks for bulk stop at the last reserve. Inside it they follow the bytes and do not lead them |
| Calls and retransmissions passed the mark while a site was cut off, and its disk was then lost | A lost disk is charged an allowance, and members that answer are told the mark without a quorum |
| That notice came back as another incarnation's mark, and doubled the charge at each turn | A site knows its own notice |
| A slow link in another cell hid a crawling keeper | Slow links count while they are under half of the cell |
| A keeper that flapped renewed the wait for its substitute | The wait runs on through a flap |

## Real sites

64 sites on 8 cores, which is overloaded, at 10.5 bits and 3.2 models.

| Version | Three restarts of the fleet | A third of it restarts seven times |
| --- | --- | --- |
| Own contribution first | Ran dry | Ran dry |
| With the cheaper restarts above | 1 of 3 finished | 2 of 2 finished, with 50 and 54 saved |
| A short site keeps its share in a cell that has been restarting (`a14f8c5`) | 5 of 5 finished with all 64 in the model, and 47 to 64 saved | All 64 in the model, and 63 saved |

In the runs that went dry, 19 or 20 sites had called themselves short and handed off their share. Their peers had no more
to spare, and redoing the sums cost another contribution for each. The simulator did not show this.
With the planner's own choices all three cases finished with every survivor in the model, and the busiest site sent under
6 MB of 20.6. At 10.5 bits the budget is too tight to buy every third copy. In the case with slow links and packet loss,
the busiest site still goes to its cap, and leaves the rest to its peers: the median site had a quarter left at its finish.

## What is left

Seeds from 8,000,000 at `a14f8c5` left one open. About one in 1,500 also broke in the align stage, for one cause that has been
mended since.

| Seed | Fault |
| --- | --- |
| 8015196 | Seven sites of nine die or lose their pieces. Two last holders both collect, and cannot pay. Letting the second give way did not help |

Seven more have been traced and mended since: see [running dry](running-dry.md#pulls-that-led-nowhere).
