# The average while sites crash

**Decision:** leave the grace period alone, and remove every other wait. Deaths are found in parallel and early, by a roll call and by
word between cells. The commit makes a quarter fewer calls on a third as many pieces. This carries on from [the merge window](merge-window.md).

## The roofline

600 sites, 1M parameters, 500 kbit/s and 100 ms, so T is 66 s. The plan's patience is 7.2 s, and its grace period 18 s. Bytes are the
simulator's, and processor time that of a real site on a virtual machine.

| Stage | Bytes | On the link | Round trips | Processor |
| --- | --- | --- | --- | --- |
| Freeze | | | | 0.24 s to round |
| Store | 184 kB | 2.9 s | 4 | |
| Decide | 67 kB | 1.1 s | 4 | |
| Sum | 68 kB | 1.1 s | 3 | 0.07 s to add |
| Spread | 340 kB | 5.4 s | 5 | 0.1 s to assemble |
| All | 0.16 M | 10.5 s | 1.6 s | 1.3 s, of which 0.9 in the event loop. It was 2.1 |

Without faults the floor is 12 s, or 0.19 T. With 15 silent deaths in those 12 s, two or three sites nearly always die before their contributions
are out. The last of them goes at about 3 s, and must be given its grace period. Nothing can be added until its slot is decided, and then every site
must download the sum. That is 3 + 18 + 1 + 6.5 s, or **0.43 T**. The goal of 0.3 T is below the grace period and the download alone.

## What the waiting was

We logged who found whom dead, and when, in a simulated fleet of 134 sites with 7 killed. It took 1.16 T, and a real one of 600 had taken 1.24.

| Wait | Cost | Change |
| --- | --- | --- |
| Sites that start a moment apart are "down" and then "back". Three such returns made a cell think that it flickered, and put off redoing sums for two grace periods. Every benchmark with a short training had this | 36 s | A peer's first answer is no return. With aligning's bytes still to come, a site does not put off repairs at all |
| Members took turns at proposing an exclusion, a patience apart, and the first was itself dead | 7 s | Turns are a proposal apart. Opinions are awaited from a majority and the keepers, and not from all |
| A site that died after storing was noticed only when its sums were needed, by each site in turn | 11 s for each link of the chain | Whenever pieces stop arriving, a site greets its quiet neighbours |
| A dead counterpart's substitute was dead too | 7.5 s | A site's standing names the dead of its cell, and others take its word |
| A grace period began at the next question, up to 7 s after the death | 4 s | Members that have not stored are asked every tenth of the grace period |
| Each new choice of keepers cancelled the calls to the old ones, and with them their timeouts | 5 s | The calls run on |
| A site that seemed down missed a decision, and asked again only after its back-off | up to 45 s on a long link | It asks whoever wants a sum from it |

The first three together took that fleet from 1.16 to 0.56 T. Then, at 600 sites, with kills in the first 12 s:

| Version | Simulated seeds | Window |
| --- | --- | --- |
| With the roll call until the manifest, and word between cells | 4 | 0.54 to 0.63 T |
| With the roll call until the average, the word kept, and the keepers' calls running on | 7 | 0.50 to 0.60 T |
| No faults | 1 | 0.20 T |

- **Word between cells was first undone by our own recovery.** Any returning peer made a site presume all non-neighbours up, so the dead were found
  again at first hand. A report now stands for as long as it is repeated.
- **A roll call that ended at the manifest left deaths in the sum to be found in series:** 40 s for one seed whose manifest came at 5 s, and 31 s once it went on.
  It waits for the link to fall idle, so a run without faults has none.
- Taking a member's word about a *neighbour* would be faster still. We do it only for a neighbour never heard from, since one broken link would otherwise
  move a whole cell's work.

## Processor time

On one machine, 600 sites at 2.1 s each need 40 s of 32 cores, which is the whole target. The profile was flat, so we counted calls and pieces.

| Change | Gain by itself, for each site |
| --- | --- |
| A slice of 2 kB went in three pulls, so as to overlap the spread. Batches are now at least 8 kB | 58 of 410 calls |
| Polls for a slot ask a majority and two more, as those for a tranche did | 28 calls |
| A contribution is announced only if its decision is late | 32 calls. It costs six round trips of idle link, which we reckon at 1.5% of the real size's window |
| Every seat had a piece for each cell: 594 pieces of 112 bytes. Now it has one for every third cell | Two thirds of the codec's calls and the disk's rows, and 17% of a contribution's bytes. A home waits about 0.5 s longer |
| The ledger was reviewed at every acknowledgement, and a sender's debts at every answer | They were 15% of the event loop's profile |

Skipping the first phase of Paxos for a site's own first ballot would save 18 calls more. It lies outside the model that we check, so we left it.

## Real sites

| Fleet | Faults | Frozen | Manifest | Average |
| --- | --- | --- | --- | --- |
| 66 sites on 8 cores, before | None | 0.07 T | 0.27 T | 0.40 T |
| The same, after | None | 0.05 T | 0.16 T | 0.31 T |
| | 5% killed | 0.03 T | 0.36 T | 0.48 T |
| 600 sites on 12 machines, before the grace period began at the death | 5% killed | 0.04 T | 0.43 T | 0.63 T |
| The same, after | 5% killed | 0.05 T, and 0.16 T on two machines | 0.49 T | 0.66 T |

Each row is one verified run. The first also had trainers that were still busy at the cutoff. Both runs of 600 shared their machines with another fleet.
In the last, a site that had waited 11 s for a processor died before it froze, and its grace period ended at 32 s. The other exclusions came by 24.5 s.
[Performance](../docs/performance.md) has the final figures.

**A benchmark with only a few steps misled us.** It took 0.49 T in place of 0.31, and we blamed the lack of a common grid. In truth it
[trained every weight](real-size.md), and not just the core.

## Late relays and dead deputies

Simulated with 134 sites and 10% killed, on seeds 21 to 36. Bytes are the same in all three.

| Change | Mean | Above 0.55 T |
| --- | --- | --- |
| None | 0.497 T | 3 of 16 |
| A keeper turns from a late relay to the site itself, without waiting to learn whether the relay is dead. Exclusions are retried sooner | 0.487 T | 2 |
| With that, a site that loses a counterpart greets the next seat at once, and so hears who else is down there | 0.478 T | 1 |

They cut the tail and leave the usual run alone. Two seeds of 600 sites took 0.51 and 0.54 T without them, and 0.53 and 0.54 T with them.
With them, 64 sites took 0.33, 0.36 and 0.43 T on fresh seeds, and 1,000 sites 0.54 T on one.

## 600 sites on one machine

A rehearsal used to lengthen patience and the grace period for crowding, here by about 5 and 10 s. Both now stretch with measured delays, so that has gone.
As a check, 48 sites on two cores that other programs also used took 70 s to commit, with a grace period of 8 s, and none was excluded.

| Seconds from the cutoff | Seed 811 | 812 | 813, on a host that took cores away | Roofline with a processor each |
| --- | --- | --- | --- | --- |
| Frozen, at the median site | 10.9 | 11.9 | 18.5 | 0.3 |
| The last silent death that lost a contribution | 12.4 | 12.3 | 20.3 | 3 |
| The last manifest | 35.5 | 34.0 | 49.8 | 22 |
| The last average | 48.4 | 47.5 | 60.0 | 28.5 |

Seeds 821 to 823, at `cecb700`, took 0.82, 0.77 and 0.76 T. No wait is left but the grace period and the processors, which are three quarters busy or more in the first 20 s and in the last 12. Slow freezing costs the most, since
until then every silent death needs a grace period. A site's 1.25 s of processor time are 0.66 in the event loop, 0.43 in the codec and 0.15 in its
databases. The loop's profile is flat, with no function above 3%. Rounding packs 242 pieces to keep 136, so a perfect search would save 0.07 s, or
about 0.04 T here. That does not reach 0.6 T. Native code for the Rice code and the transport might.

## From 64 to 1,000 sites

Simulated, so without processor time. Larger fleets commit in fewer bits, which pays for their longer decisions.

| Sites | No faults | A site sends | Calls | 5% killed |
| --- | --- | --- | --- | --- |
| 64 | 0.21 T | 713 kB | 291 | 0.40 to 0.45 T, three seeds |
| 600 | 0.20 T | 678 kB | 308 | 0.50 to 0.60 T, seven seeds |
| 1,000 | 0.20 T | 696 kB | 350 | 0.62 T, one seed |

With deaths the window does grow, by about 40%, because the worst of fifty deaths is worse than the worst of three.

## Collecting has gone

The last holder of a group's contributions used to make its cell's sums itself if it could not pay for sending all four. Two such holders could block
each other. We destroyed the other three holders' pieces in 160 simulated fleets without aligning, after up to three restarts of the last.
With collecting all 160 finished, and 4 used it. With one more contribution of reserve in its place, all 160 finished too. Aligning gets that reserve if
the commit leaves it.

## Not built

**Adding ahead of the decision.** Once a cell waits only for silent sites, the fleet could sum as if they were excluded, and have the average ready when they are.
Sums are named by their inputs, so that is safe, and would save up to 7 s, or 0.1 T. It needs a second, provisional list of decisions, and a site that returns in time
makes everybody pay for the spread twice. It would gain less than that here, because sites that restart after 10 s are decided only 1 to 4 s before the last exclusion.
