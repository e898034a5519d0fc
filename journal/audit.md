# The independent audit

The audit was written from the design brief, the manual, `--help` and the files that the commands leave behind. Its
author did not read `src/`, the simulator or the other tests, and `audit/` imports nothing from skerry.

```sh
python -m audit                                   # every scenario; --help describes them
python -m audit --seed 1 --seeds 20 random-faults
pytest tests/audit                                # one scenario, and 14 doctored records that must fail
```

Each site is a real `skerry node` in its own network namespace, behind 1 Mbit/s token buckets. A router namespace drops
packets, so a site's interface counts all that it sent. An observer calls `status` every 12 s. The model has 83,460
weights, dropout, and a buffer that counts its own steps. Fleets have 4 to 12 sites in 1 to 3 cells.

## The promises, and what checks them

| Promise | Check on every record | Scenarios aimed at it |
| --- | --- | --- |
| 1. One byte-identical model, also ashore and on disks lost since | `identical`, `digests` | all |
| 1. It lists each site once, with its rows as weight | `listed`, `decided_once` | `two-copies`, the lost disks |
| 1. It is the weighted average | `averaged`: bit for bit, from the stored pieces and `docs/formats.md` | all |
| 2. Saved means three peers have it, and it is in the model | `saved_is_kept` | `death-after-saved`, `one-crash`, `fleet-restart`, `blackout` |
| 2. Without its holders the merge waits, and names them | | `holders-cut-off` |
| 3. A restart resumes, and steps count once | `resumed`, `steps_count_once` | `killed-in-training`, against an undisturbed twin |
| 3. A site that lost its disk catches up first | `catches_up_first` | `empty-disks`, `old-disks`, `damaged-disks` |
| 3. Bad user code stays local, and shows in `status` | finite weights, `no_crashes` | `bad-user-code` |
| 4. No quorum, no guess | `observer_is_told_the_truth` | `even-split`, `minority-cut-off` |
| 4. The excluded are told why, get the model, and exit with 3 | `told`, `survivors_finish` | `minority-cut-off`, `pauses-and-clocks` |
| 4. One site's fault excludes no other | `excluded_for_cause` | `broken-links`, `trickle`, `damaged-disks`, `pauses-and-clocks` |
| 5. Bytes over all lives stay within budget | `within_budget`, by the kernel | `loss-and-outage`, `flapping`, `drained`, `lonely-lives` |
| Outsiders are refused, cheaply and in bounded memory | | `intruders`, `siege` |

No site came closer to its budget than 81%, so `within_budget` alone says little. `meter_misses_nothing` therefore
demands that the kernel's count never passes the meter by more than the plan's margin. Without strangers, the meter of
a site that never restarted was 0.2 to 2% above the kernel.

## Findings

No run gave two models, a wrong average, a lost saved contribution, a step counted twice or a kernel count over budget.

| | Scenario | What happened | State |
| --- | --- | --- | --- |
| 1 | `damaged-disks` | One site's disk was full. It stayed a keeper, so a healthy site was excluded. It also kept its pieces to add, so nobody in either cell finished, and no `status` said why | Fixed, and passes. The fleet still waits out the storing deadline for that site |
| 2 | `siege` | Strangers who pour data at the port cost about a third more than the meter charged. The miss grew with the budget and the margin did not: 72,794 B against a margin of 26,580 B, on a 20 MB budget | Fixed. The meter now reads 753,906 B where the kernel counts 679,009 B |
| 3 | `random-faults`, seeds 1 and 5 | A wiped site that restarted mid-merge sent up to 20,508 B before it had caught up. Two such lives pass the margin of 37,460 B | Fixed. Both seeds pass |
| 4 | `drained` | A wiped site took a whole copy before it had caught up | Passes at `5ee4515`, in one run |
| 5 | `drained` | With its meter at 131% of its budget, each new wiped life still sent about 11 kB. The kernel's count was at 20%, but nothing bounds it | Reported. A wiped site must ask to learn that it is dry |

`trickle` passes, but one link at 1% of its speed kept the other five sites waiting until the storing deadline: 77 s
after the cutoff, against 5 s.

The manual was enough to recompute the average bit for bit. When the audit began, it did not describe the wire format or
the allowance for strangers, so the intruders learn a caller's opening by listening. It also left out
`state/initial.safetensors`, how two copies of a site end, and that a restart after the manifest can forfeit half of
what is left of the budget.

## Runs

All on one 32-core machine that others kept at a load of 60 to 2,700.

| Run | Result |
| --- | --- |
| Each scenario as it was written, seed 0 | Findings 1 and 2, and the audit's own mistakes below |
| `random-faults`, seeds 1 to 8 | Finding 3 on two. Three showed tracebacks, because the checkpoint's format was edited while they ran. Later runs pinned a commit |
| All 23 at `55daee8`, 6 at a time: 9 min 56 s, 3.6 cores | 18 passed. `siege` and `drained` gave findings 2, 4 and 5. Three lost their timing when set-up took 40 s under load |
| Those five, and `random-faults` with seeds 1 and 5, at `5ee4515` | All 7 passed. The other 18 were not run again at that commit |
| All 24, with `knocking` restored, seed 0 at `4b22648` | All passed |
| All 24, seed 1 at `544f36b`, the last change to the protocols | All passed |

## The audit's own mistakes

| It was wrong to | It now |
| --- | --- |
| Cap the magnification's exponent before halving it | Follows `docs/formats.md` |
| Count a wiped site's `saved` event as taking part. It only learns of an earlier decision | Forbids freezing, keeping and storing, and bounds the bytes by half of the margin. That gave findings 3 and 4 |
| Expect no bytes at all in answer to an intruder. Noise gets a TLS alert, and a fleet's key a greeting | Demands at most those bytes, a hang-up, and a `refused` event that names the key's true owner. A control with the right key must stay connected |
| Try noise first, which used up the strangers' allowance, so that later intruders never got in | Demands that each intruder got a connection |
| Count the `failed` event of a superseded copy as a crash | Allows that one message, where there are two copies |
| Assume that set-up is quick | Provisions again with a longer lead, and waits for a checkpoint before a backup |

## Not checked

- **Separate machines, power loss and a real 1.2 s round trip.** Three requests for 12 machines, over half an hour,
  found none available. A killed process keeps the page cache, so nothing here tests fsync. The kernel has no netem, so
  the round trip is that of the queues alone.
- **Accuracy**, fleets over 12 sites, cells of 32, and outages over 90 s.
- **A cap that bites.** A site ran dry only through forfeits, never through bytes really sent.
- Half-precision, tied and frozen tensors; `skerry.join`; salvage; replaced keys; clocks that jump; an impostor that
  listens at a site's address. Wrong clocks are made by patching Python's `time`.
- Malformed frames are random bodies under plausible headers, since the format was unknown.
