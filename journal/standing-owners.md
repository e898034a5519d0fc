# Standing owners, each with a standby

**Decision:** each lot of whole passes stays with one owner, and a standby in another cell repeats every step. The state no longer travels with each pass.
A small model in a large fleet cannot pay for that, so there the same code seats new owners for each visit. `merge/align/visits/` is the protocol, and it replaces [the first one](visits.md).

## The problem

Northwake's sites are offline 15% of the time. These runs of 0.12.0 have 96 simulated sites, 50M parameters and 93 planned passes, on seed 0:

| Spells | Steps of the mean weight | Visits | Members in a step, of 32 | Excluded from the average | Bytes of the sum, where 16 MB are planned |
| --- | --- | --- | --- | --- | --- |
| 1 h | 96.8 | 102 | 27.0 | 8 | 17 MB |
| 10 min | 93.5 | 98 | 25.5 | 12 | 21 MB |
| 1 min | **57.9** | 79 | 19.3 | 6 | **78 MB** |

So there were two leaks. A quarter of the visits' steps were lost with their owners, since a step was safe only once the next owner had fetched it. And the average spent a ninth of the passes' bytes on redoing the work of sites that were back a minute later.

## The design

- **Seats.** The baton names each lot's owner and standby. The caller takes their roll call beside its cell's, and fills a seat from its own cell, whose bytes it has just learned. So nobody needs a ledger of the fleet.
- **The feed.** The owner rounds the total to 5 bits, and both step with that. A state is named by its steps and a checksum of its totals. A peer that is one or two steps behind gets totals, and any other the whole state. That one rule covers a new standby, a lost or old disk, and a rival.
- **Views.** An owner keeps each cell's view of its lot. A new owner fetches one from a member when that cell next visits, so a hand-over moves only the state.
- **Late steps.** Members keep their gradients until their next visit. A standby that takes over can therefore finish the step while the next cell works. If the lot is small, that cell gets the weights of one step before.
- **No agreement.** Both sites may make the same step. A state records the visit that made it, so no gradient counts twice, and the next visit goes on from whichever told the baton first.

Shifts need one change here: `cell_of` says which cell has a visit. Views are already fetched on demand, and seats count missed roll calls and not laps.

## What each change gained

In the fault simulator, with 48 sites in cells of 16, eight lots, and spells of a minute from the first visit on. One run each, on seed 1. The plan allowed 38 visits.

| | Steps | Members in a step | Gradients at a stale view | Bits a visit | Seconds a visit |
| --- | --- | --- | --- | --- | --- |
| Standing owners, with resumed transfers | 37.5 | 11.1 | 16.1% | 46.7 | 225 |
| And the changes below | 37.6 | 11.8 | 6.6% | 44.6 | 265 |

Those changes were not measured apart. An owner that is back yields to a standby whose step is near, where a third of the steps had been made twice. Members go on asking for a change while both of its sites are away.
A site that is unfit for one roll call keeps its seat. Spare time is spent on waiting for late members, which is why visits grew longer.

Waiting two grace periods before redoing an absent member's share of the sum cut its bytes from 82 to 33 MB a site, among 48 sites. The average was no later. Treating all of the commit as short of bytes gained nothing more.

## At the real size

One run each of 87caf735, or of a build a few minutes older, with 50M parameters and spells of a minute. The plan now has 102 passes for these 96 sites.

| | Steps | Visits | Members in a step | Stale gradients | Excluded | A visit, where 228 s are planned for calm |
| --- | --- | --- | --- | --- | --- | --- |
| Churn from an hour before the cutoff, seed 0 | 93.4, or 92% | 95 | 23.4 | 7.3% | 0 | 301 s |
| Churn from the first visit, seed 2 | 99.5, or 97.5% | 101 | 23.3 | 7.5% | | 300 s |

Almost no step is lost now, and a visit costs what the plan says. What is still missing went into the average: 33 MB of repairs, and 8 MB of handshakes over the whole merge.
The simulator's model has no core, so its average is far larger than a real one of this size.

With spells of ten minutes, the average excluded none of 96 sites, and with spells of an hour 10. Those two runs were stopped before their passes ended, and **none was made at 600 sites.**
A fleet of 108 sites in 18 cells, with 5M parameters and spells of ten minutes, made 218 steps in 226 visits. Three times a part went on from a view.

**The storm on 96 real nodes** was stopped after 15 minutes, on a machine with four runnable processes for each core. It had made 56 passes in about 58 visits, where 0.12.0 made 72 in 99.
No site was excluded, no slow site owned a lot, and none looked for smaller packets. Its accuracy was not measured. Visits took 9 to 20 s, where 3 are planned, and about 8% of the model was stale in each.

**On 100 real machines** with long links and no faults, three passes took 147, 165 and 176 s, where the plan says 132 and 0.12.0 took 133. Every lot stepped each time, which one never had before.
Three owners had been dealt two parts, which cost 35 s and has been mended since. The roll call took 11 s in the first lap, because it dials the owners. Calling them during the pass before should save that.

## When standing owners do not pay

A lot's owner sends about 13 bits for each of its weights in every pass, so with few lots it soon has to retire. Its successor must fetch the state and every cell's view. These figures come from dealing the seats without a network, at 88 bits a site.
Owners among the members cost 15 bits a pass.

| Sites | Lots | Feed and the standby's change | States | Views | Dials at 50M; at 1M |
| --- | --- | --- | --- | --- | --- |
| 600 | 16 | 6.6 | 0.8 | 4.0 | 0.7 |
| 600 | 8 | 6.6 | 1.4 | 6.6 | 0.3 |
| 600 | 4, before owners retired earlier | 6.6 | 2.6 | 8.6 | 0.2; 8 |
| 96 | 8 | 6.5 | 1.5 | 0.9 | |

With eight lots at 600 sites the two are about equal, and the planner's estimate is a few percent too low. A model of 1M at 600 sites would lose about a tenth of its passes. The planner reckons both costs, and takes standing owners if they cost at most 6% more, plus the share of time that sites are said to be offline.

## What broke

| What happened | Remedy |
| --- | --- |
| The caller waited for absent owners after its members had promised. Their promises ran out, and a rival called the same visit | It asks the members again after such a wait |
| An owner answered the next roll call during its own cell's visit, and reported itself as late | Only its own cell is told that |
| A standby's download of a state was cancelled with its visit, three times in a row | The download outlasts the visit |
| A new owner fetched whole views from the cell's poorest member | The richest half serve them |
| Owners retired too late, could not pay for their last gradients, and their classes were unlearned: 82 for 97 in a small fleet. Bytes were compared after a cap at the roll call's median, which was itself poor | Seats go by uncapped bytes, less what the site's own visits will cost |
| Cheaper passes reached the limit of 1.25 times the plan, so none were left to learn returning classes again: 95.3 for 97.1 | Spare bytes then buy 15% more |
| When all links were slower than planned, every owner reported itself slow and was replaced in every visit | An owner's slowness counts only if most members are not slow too |
| A slow link that only its timings showed kept its seat, and owned in other cells' visits | Owners report their timings to every caller |
| All owners seemed stalled when they had only waited for one crawling link, so none was taken for slow | Only an owner's own change counts, or a step that its standby has taken from it |

## The smaller faults

- **Exclusions.** The grace period was 160 s in a run of 72 hours. A run with whole passes now waits for 3% of their time, and up to four times that once members have come and gone.
- **A slow writer.** Timings counted only when the run was late, so that slow sites would spend their bytes. They now always count.
- **`cut_short`** named a dark cell if any had ever been skipped. It now does so only if the skipped visits are half of what is missing.
- **Smaller packets.** One handshake between two outages looked like a path that passes only small packets. Small ones must now keep passing while the large one is lost again.

Rounding the total made no difference in the one run that compared it: 95.3 with it, and 95.2 without.

## Real nodes under faults

An independent tester struck real fleets of 8 and 12 sites on a crowded machine, and checked each record against the promises. None of 28 records broke one, and seven of them are of 93054868. These are single runs of that commit:

| Faults | Accuracy | Passes |
| --- | --- | --- |
| None, among 12 sites | 92.7 | 48 |
| An owner and its standby are wiped, split and killed | 91.2 | 49 |
| A pair is paused, all holders are killed, and a wipe and cuts follow | **77.1** | 26 |
| 15% churn, and two sites are gone for good | **71.7,** where 0.12.0 scored 68.0 | 20 on both |

So a fault that heals can still cost accuracy. The third run reached the limit of 48 s on its passes, because waiting for owners counts against that limit.
The simulator shows it too: five pauses of the owners leave 26 passes of 45, and on 0.12.0 they leave 18 of 37. That has [since been mended](waiting-and-repairs.md).

## Not tried

- A standby that fetches views only when it takes over would save 1.1 bits a pass, and be about ten seconds slower then.
- States are still rounded after every step, though they now rest. Keeping them exact would save an owner a second, and might gain accuracy.
- Unmetered sites would make the best owners, and `means` still caps what any site counts for.

`experiments/visits/travelling-state.patch` has the first protocol, as a change from this one. Release 0.12.0 runs it.
