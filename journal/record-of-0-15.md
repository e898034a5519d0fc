# A record of real nodes under faults, for 0.15.0

## The problem

[The last such record](audit-of-0-12.md) came before orders, admitted sites and standing owners. It had never met a wrong clock, a full disk or a second copy of a site.

## What was checked

27 fleets of 5 to 10 real nodes ran in network namespaces, on links of 2 Mbit/s, with a model of 74,000 parameters. An observer kept asking for statuses, snapshots and the result.
The rig is not in this repository, and its author wrote none of skerry. Its checker uses none of skerry's code. It recomputes both models bit for bit, takes bytes from the kernel, and reads each site's batches from a log outside the site's disk.
It scores each shipped file on 20,000 fresh rows, beside a fault-free twin. It touches 57 of the 207 promises that were listed from the manual, and it caught each of 59 doctored records.

| Struck or ordered | What the record showed |
| --- | --- |
| Clocks up to 3 hours off, from the start or stepping, and an observer 10 minutes ahead | The cutoff came at its true time, and no site was excluded |
| Full disks in training, at the cutoff, in the passes and in the seal | No node gave up, and each went on once it had room |
| Two copies of a site | It contributed once, and both copies together kept to its cap |
| `pause`, `resume`, `extend` and `finish`, each given twice | No batch ran in a pause. An extension raised 57 whole passes to 137 or 155 |
| An admitted site that is killed or wiped | It shaped the model, and got the same file |
| Owners that are killed, wiped or frozen | The file scored 92.7, as its twin did |
| Excluded sites, power cuts, and outages for 15% of the time | Each survivor got the same files, and knew its outcome |

No fleet broke the one model, a saved contribution, the count of steps or the cap.

## What was found

On bf5d1354, 22 of the first 25 fleets were clean.

1. **`verify` failed a sound model.** Under outages, the progress of whole passes jumped from 0.86 to 1, so only the last visit's cell counted as having finished. The manifest said that 51% of the weight had missed the last passes, although all sites had sent in each of the last five laps. 2b187792 mends that, and one more run was clean. The bug showed in one run of three, so that run proves little.
2. **`finish --give-up` did not end the seal.** One site was dead, and another's trainer kept failing. Over two minutes after the order, the fleet still waited for their scores. That happened if the proposer had heard `finish --quick` before its seal began. fb6ffd27 mends it. Two fleets then sealed 45 and 73 s after the order.
3. **A large `may_miss` can ship a model that is worse than its average.** With `may_miss=0.5`, three sites of six were dead, cut off or without rows. The others gained 4 points on their own rows. On fresh rows of all classes, the final scored 85.6, the average 88.9 and the twin 90.2, and `verify` passed it. This breaks the promise of 2 points, and stays open as [a limit of the seal](../docs/seal.md#limits). With the default `may_miss`, the same faults kept the average, and `verify` failed.

## Wrong guesses

- The checker took a trainer's timing trial for steps, and two rules that went by time did not mend that. It now tells batches apart by who called the model.
- A paused site sent 27 kB, which was a snapshot that the observer had asked for.
- One fleet made 66 of its 83 sketched passes, with no `cut_short`. Its passes had stopped gaining, so it wanted no more.

## Limits

The task is easy: 36 whole passes score within a point of 57. So a twin shows a ruined model, but no small loss, and there is no centralized baseline. Fleets that exclude sites have one or two more than their twin.
Links had no delay or loss, and a kill dropped no unsynced write. Cells had 4 to 6 sites, so shifts and hubs did not occur. Refreshes and mends of the task were not tried.
