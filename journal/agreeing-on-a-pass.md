# Agreeing on a pass

This is the design of one sum, from when all sites made every pass. [Taking turns](taking-turns.md) kept its trees and its log, and
replaced its deadline and its short timeouts. The experiment that it names is in edf8ae2.

## The problem

Aligning needs some hundreds of fleet-wide sums in a row, each of 7 kB at the stand-in's size and 400 kB at the real one.
The commit's machinery does not fit. Its sums are pure functions of a manifest, so anyone may redo one, and it pulls with
grants, which costs three round trips a hop. A pass's sum depends on who answered in time. And the next pass's sketch uses a
basis made from this pass's total, so two sites with different totals would add vectors that mean different things.

Figures are from the fault simulator, on links of 500 kbit/s and 100 ms unless said, one run each:
`python -m experiments.merge.pass_sums --sites N [--slices S] [--variant V] [--killed SHARE]`. It times 32 passes, and half
of the killed sites go silently. Figures marked *early* had 48 passes of 23 kB, before the planner chose more and smaller ones.

## One call for each edge

A child calls its parent with its subtree's sum, and the parent holds the call until it can answer with the total. That is a
push each way, with no grant and no acknowledgement of ours. A site that lags makes the same call and is answered from the
log, so catching up needs no protocol of its own, and costs its peers the bytes that they would have sent anyway.

## The shape of the sum

600 sites, 13.5 kB of payload a site, up and down together.

| Shape | Median pass | Bytes, median site | Busiest site |
| --- | --- | --- | --- |
| 1 slice, trees of 6 | 5.17 s | 14.7 kB | 17.0 |
| 2 slices, trees of 6 | 2.90 s | 14.8 | 16.3 |
| 5 slices of one packet, a star in each cell and across them | 2.44 s | 15.3 | 17.5 |
| **5 slices of one packet, trees of 6** | **1.49 s** | 15.0 | 15.9 |

My first guess was two packets a slice, to keep headers down. But a slice that fills one packet exactly costs only 2% more
bytes than an uncut sum, since TCP would have cut it there anyway. Headers are 10% of the bytes, and not the third that I
feared. The planner takes the largest slices that are within 10% of the fastest cut.

A pass still takes over twice its floor of 0.65 s (bytes and hops). Only a sixth of the sites relay at the second level of a
tree, and fewer above, so most links idle while the upper levels work. Overlapping a pass's sum with the next gradient would
fill that time, at the price of stale gradients. It was not built.

At the real size, every member of a cell is the head of a star. With one slice each, a dead member's slice doubles another's
load, and the whole fleet waits for that one link. 64 sites, 2 Mbit/s, 1.2 s, 5% killed:

| Slices | Median pass |
| --- | --- |
| 32, one for each seat | 9.71 s |
| **128** | **7.36 s** (6.44 without deaths) |

## Who is absent

| Design | 600 sites, 2.5% killed | 96 sites, 10% killed |
| --- | --- | --- |
| No deaths | 67 s | |
| Each site finds the dead for itself, as in the commit | 418 s | 242 s |
| **The total lists the absent** | **119 s** | **73 s** |

Trees rotate, so with private suspicion each of a dead site's 50 neighbours times out on it in some later pass, and each
time the whole fleet waits. With the list in the total, a death costs one stall, of 3.5 s on average. Sites of one lineage
then also lay out the same trees, so nobody waits for a child that has sent elsewhere.

What each later change gained by itself (*early*, 96 sites):

| Change | Before | After |
| --- | --- | --- |
| A poll gives up after a round and a half, and not after the commit's 7.2 s; a substitute dials its parent two passes ahead. 5% killed | 98 s | 86 s |
| Slices share what they learn of silent peers, and an addend from a grandchild shows that its parent is gone. 5% killed | 86 s | 80 s |
| A peer that is newly waited for is polled at once. A quarter of the sites go dark together; the one stalled pass | 86 s | 15 s |

Passing over a live site is cheap, since it only misses a round or two. That is why this timeout can be so much shorter
than the commit's, where a false alarm makes others redo work.

## Two totals for one slice

| Option | Verdict |
| --- | --- |
| Paxos for each slice | Not built. Two more round trips a pass, for a stage on which no promise rests |
| Let sites drift apart, since the commit averages them anyway | Not built. It holds for weights, but not for bases |
| A substitute root redoes the sum, as in the commit | Same time as shipped, and no fork in 15 deaths: a root is rarely caught between two answers |
| **A substitute first polls for the total; the longer log wins** | Shipped. The poll is needed anyway, to find the dead |

So I overrated the dying root. Forks come from pauses and from healing partitions. A root makes a total only from a majority
of the fleet, so a second lineage can hardly grow. The loser takes its rounds back,
and its trainer replays the log from the preview. A restarted trainer does the same, so there is one way to recover and no
snapshot of the optimizer.

After an even split healed, both sides' roots reached a majority at once, by counting sites that had already turned to the
other. Every site then had its own mix of totals, and the tie took 87 s to settle. Now a root that has lacked a majority
waits one timeout before it uses one, and an addend is withdrawn when its call is cancelled.

## Running out of time or bytes

The rate must fall to nothing by the last pass, so every site must know which pass is the last. Each total carries the
share of the stage that is over.

| Who sets it | What happened |
| --- | --- |
| The root, by its own clock and budget | Not built: one restarted root would end the stage |
| The mean of all sites' estimates | After a partition, four returning sites with bytes to spare hid eight that had none. Those could relay no more, and the stage hung until its deadline |
| **The mean of the sites that are short, once they are a quarter of the fleet** | Shipped. The same story ends in order, after 30 of 32 passes |

A site that is nearly spent lists itself as absent while it can still finish the round. Before that, it refused its children
in the middle of one, and the last rounds took four times as long and forked.

## Wrong turns

- The merge's floor at first counted the time that the plan allows for a gradient, which a crowded rehearsal inflates. The
  whole merge of 40 sites then seemed to be 1.11 times its floor, and one small run beat its floor. Against bytes and hops
  alone it is 1.62 times.
- I took it that a fork is never more than one round deep, and let a lagging site fetch older rounds ahead without naming
  their lineage. But a site that changes sides counts in both majorities. Four of the first few thousand fault seeds then
  handed a trainer a total of another lineage. Each total now carries its lineage, and the log takes no other.
- At 600 sites a pass seemed to take 6 s and four times its bytes. The stand-in's sums listed their sites by number, and had
  outgrown the size that they stood for.
- A change to the planner made it leave aligning out for the simulator's model, and for some minutes all seeds passed without
  aligning at all. The simulator now refuses such a plan.
- A polled site said "I have passed you over" to any ancestor but its parent. A grandparent that asked early then listed 6
  healthy sites as absent beside 24 dead ones.
