# The simulator and the model check

The promises are about what happens at the worst moment, and a real fleet gives a few such moments an hour. So the
shipped `Site` also runs on virtual time, where a merge with its faults takes about a CPU-second and replays from a seed.

## Design

**A loop for each process, on one timeline.** A library's virtual-time loop can only cancel tasks, and cancelling runs
every `finally`, which a power loss does not. With a loop of its own, a process is crashed by never running its callbacks
again, and paused by holding them. Replay needed two more things: tasks that hash by serial number, and keeping a crashed
process's tasks referenced so that the garbage collector cannot run their clean-up. A test replays seeds in a second
process with another hash seed.

**A tiny model that weighs as much as a real one.** With a tiny model alone, control traffic is the whole budget, and
no transfer lasts long enough to be hit. So a piece carries eight real values through the real codec, and a mark that
says how many bytes it stands for. The plan comes from the shipped planner at the default 5 models. That choice found
most of the bugs below: nearly all of them are about running out of bytes, and a generous budget would have hidden them.

**Links are queues, not packets.** Bulk flows take turns in chunks, and control goes first. There is no congestion
control and no offer-and-grant round trip, so the timing mode is a lower bound, good for comparing schedules.

**Cost.** It grows with the square of a cell's size: about 30 CPU-seconds for a cell of 32. Seeds therefore favour small
cells. A profile is flat: no function takes a twentieth of the time.

## What it found

No seed gave two models, a wrong average or a dropped contribution. Paxos and the crash vectors held from the first run.
The faults were in progress, fairness and thrift. Seeds are as they were on the day; they mean something else now that the
plans and the draws have changed, so the cases are kept as stories.

| Found by | Fault | Fix |
| --- | --- | --- |
| 5, 37, 50 | A restarted keeper asked for its pieces to add as part of restoring its copy. Holders refused, in order to save bytes for that very sum, and the merge hung. | Keeping and adding pull separately. |
| 9, 149 | One reset connection made substitutes redo a member's work, and they never stopped when it was back. A site that had been cut off redid everybody's. Sums cost five times the plan. | A quick failure gets a second try. Making a piece is abandoned when its route changes. A site that lost many peers at once presumes them up when one answers. |
| 316, 683 | A fixed set-aside stopped a whole cell at 95% stored, with a fifth of its budget unspent. | `merge/keeping/thrift.py` |
| Story | A site and two keepers die after "saved". The last holder ran dry, mostly on three substitutes that each pulled a whole copy from it. | Substitutes relay for each other. What only one site holds comes first. The plan reserves 4.5 contributions for that site. |
| 396, 870 | Without a tranche, a bulk answer stalled, timed out and was asked for again, all through a 24-hour outage. | Refuse while a tranche is overdue. Failed pulls back off even if probes pass. |
| Story | After an even split healed, sites were excluded because of probes, refusals and holds that had backed off for hours. | All three start afresh when an outage ends. |
| 549, 608 | A finished site opened half of its remaining budget, reckoned before it had caught up. Two restarts forfeited all of it. | The half is reckoned when it is asked for. |
| 734 | A latecomer learned of its exclusion from a refused `Join`, and nothing woke up to log it. | Fire the signal. |
| 1669 | A keeper with a full disk stayed willing, so healthy sites missed the deadline and were excluded. | A keeper that stops moving while another is done is replaced. |
| 1528 | Lives that lost their disks before any tranche were never charged. | Each life that the cell remembers and the disk does not is charged for a start. |
| 114 | A site whose frozen pieces rotted before they were stored waited for ever. | It freezes again. |
| Story | One site cut off from one group of holders held its pieces, and so the whole fleet, until its link healed. | After the grace period it steps back, as a slow site does. |

Seeds 333 and 615 (a rotted piece was never asked for again) and 10106 (a full disk kept promising pieces) hit faults that
were being fixed already. Seed 748 was the simulator's own: a control message hid the progress of a bulk one.

The last holder took four tries. Reserving bytes for decided contributions leaked through answers already queued. Counting
pieces as sent ignored that their receivers had died. Rescuing undecided contributions by halves spent everything and
rescued none. A single ranking of all uses, in one file, was the first version that held at 8, 16 and 32 sites.

## Checks that were loosened, and restored

Three checks were eased after seeds failed them, each with a plausible argument. An independent reading of the history
found that they were looser, and not equal. They are back as first written, and the system was changed instead:
see [running dry](running-dry.md).

| Check | Eased to | Now |
| --- | --- | --- |
| Running dry is excused only after more than 3 restarts of a site | Also 3 cuts or pauses, 20 resets, or 2 lost disks in a group. That excused 142 seeds in 10,000 | As first written, and an excused seed must also finish with 40 more models |
| A restart forgets no more than the margin | Scaled by the lives that no peer saw, and skipped while two copies ran. The scaling went in with `641bfc1`, whose subject mentions only a rename | As first written |
| A million parameters | 200,000 for nine seeds in ten, to save time | A million. `--small` keeps the other mix with the same draws, because it turned out to be the harsher one for the budget |

One thing differs from the first version. A lost contribution is now looked for before the excuse, so sites that wait for
one must name it even when the excuse applies. Changes to the scenario were kept
([the review](design-review.md#were-the-fault-tests-eased) lists them): for one, 60% of seeds have 4 to 7 sites and 5% have
over 13, where it was 50% and 7%. Undoing them would have given the recorded seeds other fleets.

We considered an excuse computed from the bytes that faults destroyed, since no budget outlasts an adversary who keeps
wiping copies. But how many bytes are in flight, or on a disk, is the system's choice, so a wasteful system would have
excused itself. We kept the plain rule, and count what fails it as broken.

## Still true

- After a split that leaves no quorum, every site steps back, and then none counts as slow.
- If the last holder cannot afford to rescue a dead site's undecided contribution, the cell waits for the storing deadline
  before excluding it: about 8 T instead of 3.

## Planted bugs

`tests/simulator/test_planted_bugs.py` patches each into the shipped code.

| Bug | Caught by |
| --- | --- |
| Acknowledge before fsync | Saved, on random seeds |
| Acknowledge without the decision on disk | Saved, on random seeds |
| Count two keepers as saved | Saved, on random seeds |
| Count a retried contribution twice | Average, on random seeds |
| Leave out a dead site's contribution | One model or average, on random seeds |
| List contributors in each site's own order | One model, on random seeds |
| Let an empty disk reset the meter | Budget, on random seeds |
| Never redo a dead member's work | Progress, on random seeds |
| Leave a latecomer untold | Told, on random seeds |
| Vote with an empty disk | One decision, in a story |
| Ignore the budget | Budget, in a story |
| Trust one's own clock | The run's clock, in a story |
| Exclude on one member's word | Fairness, in a story |

## The model check

Channels made no sense for a protocol whose requests may arrive at any time, or twice. So a request is a standing
offer, and a tally that never expires stands for votes in flight. Each of six planted flaws is caught: ignoring accepted
values, acknowledging before the decision, voting before catching up, no crash vectors, trusting restarted members, and a
ballot without the life in it.

With three attempts on the slot, 4 members with 1 restart and 3 members with 2 each passed 5 GB unfinished, and were
stopped with no violation found. What was searched to the end:

| Members | Restarts | Attempts | States |
| --- | --- | --- | --- |
| 3 | 1 | 3 | 692,816 |
| 4 | 1 | 2 | 12,153,446 |

## Counts

| Seeds | Code | Result |
| --- | --- | --- |
| 0 to 999, up to 24 sites | Midway through the fixes | 979 finished, 5 ran dry past the limits, 2 were broken (734, 870; since fixed), 1 was stopped for its cost |
| 0 to 299, up to 40 sites (`make test`) | After the last fix | None broken |
| 10,000 to 11,499 | `4781982` | 1,460 finished, 19 waited for a lost contribution, 19 ran dry past the limits, 2 were broken |
| 20,000 to 29,999, eased checks, small models | `0a2c808` up to 25,999, then `add7074` | 9,715 finished, 116 waited for a lost contribution, 142 were excused, 27 were broken |

[Testing](../docs/testing.md) has the current counts.

Seed 27999, in which healthy sites were excluded while another's link ran at 3%, was the simulator's own fault. A chunk
from a slow sender reserved its receiver's whole downlink until it had left. At `add7074` the seed fails, and with only
`Link.receive` mended it passes.

## What 40,000 seeds could not find

The audit on real processes saw 2 of 883 sites say "saved" with no acknowledgement at all. A site waits for its keepers to
finish, or for its choice of keepers to change. If the choice was the same afterwards, it concluded that they had finished. But
a keeper can fail one call and answer another within two turns of the event loop, which changes the choice and changes it back.

The simulator's checker would have caught that at once. We think that it never arose there because simulated messages come
at distinct instants, while a real socket hands over several in one read. A site now looks at what its keepers have done, and not at
why it woke. We read the other nine waits that race, and none infers its winner in that way. A story forces the case.
Three seeds in five now deliver messages in bursts of 5 to 150 ms. That found [a second race](mending.md#what-the-seeds-found) in the same place.

## Whole passes

Whole passes need no agreement, so a count of passes proves nothing about the model. The stand-in desk's messages therefore name entries in one fleet-wide record of
states and views, which says how many steps and whose gradients are in what was sealed. Carrying that history in the messages would have outweighed a small part.

Random storms broke no checker in about 700 seeds, since they excuse any delay while a fault lasts, and any loss whose reason is named. Reading those reasons, and
faults that outlast the run, found these. Each has a story in `tests/simulator/test_whole_passes.py` that fails without its fix.

| Promise | What broke it | Mended by |
| --- | --- | --- |
| A fault that heals costs no passes | The cell with the result restarted, and the seal kept the average | The seal waits for those bytes as for scores (d68de68) |
| A cell may be lost for good | It was the only one with the result | A second cell takes a copy (0e60a3c) |
| One site stops nobody | The maker of the result had a full disk | The last visit has an end (551fe5f) |
| The same | An owner without a quorum answered greetings, but got no tranche. A visit took 14 hours | Transfers have an end (bc72491) |
| The fleet seals by its deadline | No trainer of one cell came back | The wait for them has an end |
| Lost passes are named | Two regions could not reach each other: 45 passes were stated, and 38.6 steps made | Passes are the mean weight's steps |

Failed copies of the result were also counted as copies (233e18b). A checker now looks at the disks for that.

At 96 sites, 50M parameters, 2 Mbit/s and 1.2 s, with each site offline for 15% of the time, where the plan gives a visit 92 to 98 s:

| Spells | Code | A visit | Members in a step, of 32 | Passes |
| --- | --- | --- | --- | --- |
| 5 minutes | a598efc | 190 s | 23 | Stopped after 77 visits |
| 1 minute, and a tenth of the sites compute ten times slower | 3a63a14 | 208 s | 18.7 | **54 of 99**, from 75 visits; sealed at hour 68 |

In the second run, a stand-in twice stepped a state that its visit had stepped already. The check for that stopped those two sites.
A visit takes 6 to 10 s of one core to simulate, and the commit of 600 sites under churn over half an hour.
