# Sealing one correction

**Decision:** single-decree Paxos among all sites. A quorum is a majority of members in a majority of cells, and a proposer reaches it
through one relay in each cell. Sites take turns at proposing by the logarithm of their place in a seeded order (`merge/seal/`).

## The problem

Once the [average comes first](merge-order.md), aligning may end differently at different sites: a split leaves two models, and a
restarted site none. All must still write one file. The decision has to outlive a cell that is lost for good, rest on scores of the very bytes
that ship, and cost little at 1,000 sites that each know some 60 peers.

## Who votes

These were ruled out by reasoning and arithmetic, and not built.

| Acceptors | Why not |
| --- | --- |
| Each cell decides a slot, and all cells' slots are combined, as in the commit | One lost cell blocks it for ever |
| One fixed cell decides | The same, if it is that cell |
| Each cell decides a vote by its own Paxos, and a majority of equal votes wins | Three cells can vote three ways, and write-once votes cannot be taken back. To mend that takes ballots across cells, which is the chosen design with a Paxos in every vote |
| A plain majority of all sites | A proposer needs 300 to 500 connections. And a site with a lost disk must catch up from half of the fleet, where today it asks its cell |
| No consensus: the highest candidate wins after a timeout | Each side of a split times out on its own model. The model check has this as a planted flaw |
| **Most members of most cells** | Two quorums share a cell, and in it a member. So the cell's own catching up and crash vectors protect the votes, and the seal is one more slot of its memory. That changed little in `cell/` but types |

A fleet of two cells needs both, which is the price of this quorum.

## Who proposes

`python -m experiments.merge.seal_at_scale 600 ORDER FAULT` runs the shipped seal in the simulator, with the commit and aligning skipped. The links are
500 kbit/s with a round trip of 0.1 s, so a patience is 7.2 s. Each figure is one run. Times count from the fault, or from the end of the split.

| Order of proposers | No fault | The first 5% of the order are dead | Half of the cells cut off for an hour |
| --- | --- | --- | --- |
| All at once | 10 s, 600 attempts, 207 kB a site | | |
| Each waits 0 to 4 gaps, at random | 4 s, 2 attempts, 9.6 kB | 35 s, 9 attempts, 19 kB | 29 s, 81 attempts, 24 kB |
| One gap for each place | As the next row | 235 s, 1 attempt, 9.0 kB | 1,651 s, 14 attempts, 11 kB |
| **Gaps by the logarithm of the place** | 4 s, 1 attempt, 8.8 kB | 55 s, 2 attempts, 9.6 kB | 5 s, 21 attempts, 13 kB |
| The same at 1,000 sites | 4 s, 1 attempt, 11 kB | 51 s, 1 attempt, 10 kB | |

A linear order is safe from duels and slow to get past the dead. After the split it was worse still, since those whose turn had come had gone to the
back. A random delay is quickest when many are dead, and pays with a number of attempts that grows with the number of sites. The logarithm keeps
the attempts near one at any size. The 5% is the worst case, with just those 30 sites dead that come first.

The busiest site, a relay or the proposer, sent 73 to 97 kB. With 8 of 18 cells lost for good the seal took 20 s. Where only one cell held the correction, as after
`skerry finish`, it took 29 s, and the mean site sent one copy of it (644 kB; the busiest 884).

Two rules keep a failed attempt from feeding the next. Any request of the seal resets the timers of all who hear it. And a gap is an eighth of
the time since aligning or the last outage ended, so a day's split sees a number of attempts that is logarithmic in its length.

## Four phases, and what each is there for

- **Survey first.** At first I meant to fold it into Prepare. But a site whose clock or budget ends its aligning early would then raise the promised
  ballot at a quorum for hours, and, had it gone on to judging, would have stopped everybody's turns. Now nothing follows until a quorum has ended.
- **Prepare before judging,** so that a proposer that is bound to an accepted value does not make 600 sites fetch and score another.
  That leaves minutes between Prepare and Accept, in which a rival may take the ballot. So a proposer keeps its verdict, and its second attempt needs no judging.
- **A quorum holds the bytes before anybody votes.** The rule that a voter must hold them is not enough. One cell could accept a correction that it alone holds, be
  heard by a later proposer, and then be lost. Paxos would bind every proposer to bytes that no longer exist. The model check finds this as `PROPOSE_BEFORE_A_QUORUM_HOLDS`.
- **Learning needs no message of its own,** since finished sites greet their neighbours, which then pull the decision like any piece. A notice through the relays was
  added only so that all write their files at once.

## How long judging waits

It must have sites with more than half of the weight, and it must not block on a lost cell. Where that cell holds the giants, both cannot be had. So it waits two
grace periods for sites that are down, and then judges by the rest, and the manifest gives the weight that it had. For sites that answer while their trainers are starting, it waits ten
minutes or the plan's whole time for aligning. Both count from the last progress, and only while a survey still finds a quorum. If nobody has scored by then, none is sealed and the reason named.

My first rule ended judging one round after half of the weight was in. In the story of two models from a split, the cell that had to fetch the second was left out, so the
rivals were compared on different sites. Stragglers now get the time of two hand-overs, while they get on.

## What judging asks

[One paired test](proving-a-gain.md), which the learning simulator calls too. `skerry demo` seals no correction, and is right not to: on seed 9101 its average scored 88.0 against
88.3 for centralized training, and the closing gave up after three quarters of its passes.

## Mistakes

- A relay without a majority answered with nothing, which the caller could not decode. It then counted the relay as down, and dialled strangers.
- Relays remember finished members' answers. During a split those could have made a quorum that was not there, and let the limit for fetching run on. Hence the survey in each stalled round.
- Aligning clears away old chunks, and what protected a voted correction was only in memory. A restart could have dropped it. The seal now pins it when the site opens its disk.
- A trainer answers one question at a time, and a second candidate silently took the place of the first. The stand-in scored both at once, and hid that. It was found by reading the code.
- A site that had no rows to judge by counted toward the half of the weight, so a correction could have shipped unjudged.
- The first version of the model check let a flaw pass, because it asserted only at members and not at the cells that stand as one acceptor. The planted flaw showed that.

## The model check

`python -m spec.check` models one cell member by member, and two more as one acceptor each. Without restarts it holds in 478,844 states. With one restart and a lost disk, the search had
passed 12 GB after 27 minutes, and was stopped. It now lets each proposer reach only one of the other cells, so that the quorums meet just where the disk is lost, and holds in 8.6 million states.
Each of eight planted flaws breaks it.

## What remains

- A cell whose relay has just died silently is left out of the pooled scores if the rest have half of the weight: 537 of 570 sites judged in the run above.
- If every copy of a correction rots between its first vote and the decision, the seal waits for ever, and the run must be salvaged from the average. That takes the disks of a whole quorum.
