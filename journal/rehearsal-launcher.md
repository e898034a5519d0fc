# Running a fleet on one machine

Every claim about the fleet is measured with `skerry local`, so the launcher must not be what fails, and must not
flatter the result. All figures are from a 32-core machine that other jobs were loading heavily, at load averages of 40
to 950. That found faults which a quiet machine would have hidden.

## Forks, and who ends them

Sites are forked from one process that has imported torch. That parent must never have run a thread pool, so the user's
task is surveyed, scored and trained centrally in forks of their own.

The first run took 16 s of training time and managed **one step a site**, with 5 min 44 s of processor time.
`threadpoolctl` had limited OpenMP only for the calling thread, and each trainer thread started 32 workers. With
`torch.set_num_threads(1)` as well, the same run took all 256 steps in 23 s of processor time.

`multiprocessing`'s fork server was rejected without building it: it lives for as long as any child does, and a paused
child cannot notice that its launcher has died. The kernel's parent-death signal works on a stopped process.

Killing each site and waiting for it in turn passed every small test. With 1,000 busy sites it ended one every 3 s,
because each had to queue for a core in order to die. All are now killed first, and waited for afterwards.

## The start

A plan fixes its start time, and bundles carry the plan's digest, so the start is chosen before any site runs.

| What happened | Cause | Change |
| --- | --- | --- |
| 96 sites forked at once: the median site met its cell 10 s after its fork, and the last after 54 s | Over 30 handshakes at a site shared a quarter of a core, timed out together, and were redone | Starts are spaced by the measured cost of one, cell by cell. The last site met its cell 0.8 s after the start, against 47.5 s, though it also ran at a raised priority. A later run under load still took 16.7 s |
| Of 1,000 sites, 475 were forked in 86 s | The sites that were already up starved the launcher | Each site sleeps until its turn, counted from a guess of 40 ms a fork |
| Still only 883 were forked in 170 s | Forks took 40 to 180 ms, so the first sites woke too early. The disk was saturated too | All are forked asleep, and only then are the start and their turns fixed. Not yet run at 1,000 sites |
| Every site missed the cutoff | Syncing the keys took 17 s on a busy disk, after the start was fixed | The start is fixed after the keys are written |
| The same, in a fault test | The sites took 9 to 20 s to open their databases | A roll call a tenth of the way into training. If over a tenth are not ready, the rehearsal begins again with three times the lead |

Holding the sites' clocks until all are ready would be neater, but a site keeps time by its monotonic clock once it has
met its cell, and a rehearsal should run that same code.

## Sizing a run to the machine

The first guess was that a step with gossip costs 1.8 bare steps, and that all cores in the affinity mask are there to
be had. The 96-site runs then took 57% and 75% of their steps. A bare step of the 1M-parameter model took 8.5 ms, and a
site spent 23 ms on each, so the factor is now 2.6. Free cores are measured by spinning for half a second, which also
sees a container's quota. It is a snapshot: load that arrives later still costs steps, so every result states the steps
that were really taken.

The launcher itself first read two sites' memory maps every 20 ms, and a 16-site run spent 2 min in the kernel. It now
gives that 3% of a core.

## What a step costs

A thousand sites in 20 minutes on 32 cores leave about 14 ms for a step, all in. A step cost 26 ms, and 7 ms when taken
alone in a loop. The figures below are processor time over steps taken, with 16 to 24 sites to a core. Other jobs moved
them by a third from one minute to the next, so variants always ran at the same time: first as fleets on a core each, and
later mixed within one fleet, eight sites to a variant, which is the better method.

The first guesses were page faults, status files and passes over the weights for soundness checks. Together those are
under 15%. The fault was the pace: every site's step fell due at the same instant, so twenty trainers took turns at a core
in slices of 3 ms, and each slice began with cold caches.

| Three fleets side by side | ms a step |
| --- | --- |
| All sites step at once | 18.0 |
| Each site at moments of its own | 14.9 |
| **And in bursts of four** | 13.7 |

A site is then up to four steps ahead of an even pace, and never behind it. Training only the model's core came next, and
with a leaner transform it made exchanges half as dear. Then, in one fleet on a busier machine:

| | ms a step | MB a site | Why not |
| --- | --- | --- | --- |
| As above | 13.7 | 55 | |
| oneDNN in place of MKL for the large layer | 13.3 | 57 | A private operator of PyTorch. The public route, `to_mkldnn`, took twice as long as MKL |
| And no gradient outside the core | 12.5 | 53 | It needs a backward pass of our own inside the user's model |
| Bursts of eight | 13.1 | 55 | Partners could be a whole round of steps apart |
| `SCHED_BATCH` for the trainer | 14.3 | 56 | Slower. Time slices of 30 ms did not help either |
| Freed memory returned every 1 s, not 3 s | 15.0 | 52 | Each return costs the next step 1,000 page faults. It is now every 10 s |

Of what is left, 42% is MKL multiplying matrices, 17% the interpreter and 8% the kernel. The daemon takes a tenth.

Memory had a plain bug. The thread that returns freed memory started before malloc was told to use one heap, so it made a
second one, whose top `malloc_trim` never returns. Just after a trim, a site held 47 MB: 16 MB of arrays, and mostly pages
of the parent that the interpreter had written to.

One site in 600 died at its start with a `SystemError` from a tuple. The trainer looked for rate schedulers in
`gc.get_objects()`, and so held a reference to a tuple that the daemon's thread was still building. It now asks only for
the objects that refer to the optimizer.

## Links

| Choice | Rejected | Why |
| --- | --- | --- |
| A router namespace with a veth pair for each site | A bridge | A bridge has at most 1,023 ports and needs a static ARP entry for each pair of peers. The router needs two for each site, and 1,000 sites take 7.4 s |
| The shaper counts IP bytes plus the VPN's overhead | Ethernet frames | Otherwise the link is 1% slower than the plan's, and ignores the overhead. 2 Mbit/s carried 1.94 Mbit/s of payload, and 1.45 with 500 B of overhead |
| A silent kill freezes the process and cuts its link | SIGKILL | A dead process's kernel sends resets, which tell peers at once what a power cut would not |
| The launcher holds a bound socket on each site's port | Picking free ports | A killed site's port could otherwise become some connection's source port before the site is back |

## Bytes of killed lives

A killed site never logs its last count. Taking its last report would understate exactly the sites that a budget test
is about. Each report therefore carries the ceiling that the ledger has reserved, and a killed life counts at that
ceiling. In the 96-site run with 5 sites killed, that added 2.1 MB to 1,308 MB, all of it counted against the merge's
share.

## Waiting for turns

The launcher gave up on a fleet whose links ran at a tenth of their speed, while it was making passes: only a list of
events counted as progress, and no pass is an event. It now also reads each site's pieces and passes from `status.json`.
Counting bytes instead would have been more general, but a hopeless fleet's retries are bytes too. It also adopts orphans,
and kills them at its end, since a user's program may start a process in a session of its own.

## Memory in the closing

The peak is the closing, when all sites align at once. Private megabytes a site, for `turbine` (4.1 MB), with 6 to 12 sites a core:

| | Training | Closing | Verdict |
| --- | --- | --- | --- |
| As it was | 69 | 94 | |
| Blocks over 1 MB go straight back to the kernel | 59 | 87 | Passes are 5% slower. On above 200 sites |
| With that, only 6 trainers of 48 compute at once, by a semaphore | 54 for 59 | 98 for 104 | Too little, for a lock that a paused site can hold |
| Filling the parent's half-empty pools, or warming torch up, before the fork | No change | | The 17 MB of copied pages are reference counts |

We had guessed that most was passing memory, held by sites that were all in mid-step. It is not: 26 MB is the interpreter, and
the closing held seven copies of the model.

`d3b5f24` reads the average from its file, and scales and frees a gradient in place. Together they took the closing from 87 to 66 MB, with peaks of 74, among
12 sites. Four copies remain: the model, the shared weights, the best pass and the remainder. The model cannot double as the shared weights, since a user's
code may write to it. 53 MB, which 600 sites would need to fit in 32 GB, is out of reach while the interpreter takes half.
