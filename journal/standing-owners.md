# Standing owners, each with a standby

**Decision:** each lot of whole passes stays with one owner, and a standby in another cell repeats every step. The state no longer travels with each pass.
A small model in a large fleet cannot pay for that, so there the same code seats new owners for each visit. `merge/visits/` is the protocol, and it replaces [the first one](visits.md).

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

## When standing owners do not pay

A lot's owner sends about 13 bits for each of its weights in every pass, so with few lots it soon has to retire. Its successor must fetch the state and every cell's view. These figures come from dealing the seats without a network, at 88 bits a site.
Owners among the members cost 15 bits a pass.

| Sites | Lots | Feed and the standby's change | States | Views | Dials at 50M; at 1M |
| --- | --- | --- | --- | --- | --- |
| 600 | 16 | 6.6 | 0.7 | 3.6 | 0.7 |
| 600 | 8 | 6.6 | 1.2 | 5.7 | 0.3 |
| 600 | 4 | 6.6 | 2.6 | 8.6 | 0.2; 8 |
| 96 | 8 | 6.5 | 1.3 | 0.7 | |

So a model of 1M at 600 sites would lose about a tenth of its passes. The planner reckons both costs, and takes standing owners if they cost at most 6% more, plus the share of time that sites are said to be offline.

## What broke

| What happened | Remedy |
| --- | --- |
| The caller waited for absent owners after its members had promised. Their promises ran out, and a rival called the same visit | It asks the members again after such a wait |
| An owner answered the next roll call during its own cell's visit, and reported itself as late | Only its own cell is told that |
| A standby's download of a state was cancelled with its visit, three times in a row | The download outlasts the visit |
| A new owner fetched whole views from the cell's poorest member | The richest half serve them |
| All owners seemed stalled when they had only waited for one crawling link, so none was taken for slow | Only an owner's own change counts, or a step that its standby has taken from it |

## The smaller faults

- **Exclusions.** The grace period was 160 s in a run of 72 hours. A run with whole passes now waits for 3% of their time, and up to four times that once members have come and gone.
- **A slow writer.** Timings counted only when the run was late, so that slow sites would spend their bytes. They now always count.
- **`cut_short`** named a dark cell if any had ever been skipped. It now does so only if the skipped visits are half of what is missing.
- **Smaller packets.** One handshake between two outages looked like a path that passes only small packets. Small ones must now keep passing while the large one is lost again.

## Not tried

- A standby that fetches views only when it takes over would save 1.1 bits a pass, and be about ten seconds slower then.
- States are still rounded after every step, though they now rest. Keeping them exact would save an owner a second, and might gain accuracy.
- Unmetered sites would make the best owners, and `means` still caps what any site counts for.

`experiments/visits/travelling-state.patch` has the first protocol, as a change from this one. Release 0.12.0 runs it.
