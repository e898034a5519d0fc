# Where the time goes

## The question

How long does each phase of the main job take at its full size, against the least time that its links allow, and what do the
machines do meanwhile? The largest run at 50M parameters had 96 sites in three cells, and 7 passes. It could not show a lap of
18 cells, the result's way through all of them, or the tail of 600 sites.

One machine cannot answer this. 600 sites need 1.5 TB of memory, and TCP sees the long round trip only between machines. The
smallest cluster that holds them safely has 120 machines of 4 cores, with five sites on each.

## The answer

Release 0.12.0 needed **at least 85 minutes for a merge of 22 passes, where the links allow 27.** A pass takes 134 s, which is twice its limit.
Machines mostly wait for each other, so it is their coordination that must change. Disks do not matter.

Two things went wrong.

- **The input layer was never stepped, in any of the 22 passes,** with or without faults, and nothing reported it. See [the lost steps](#the-lost-steps).
- **The run was stopped just before its seal was decided,** because our time on the machines had run out. By then 568 of the 570 survivors had fetched and scored the result.
  So this run does not show that all sites end on one final model, and it gives no accuracy. The vote and the writing of the final file are missing from every total.

## What was run

This is one run of d58ecf3b, with only the events of `experiments/merge/timing_events.patch` added. It had 600 sites in 18 cells, 50M parameters, 2 Mbit/s, a real round trip of 1.2 s, packets of 1,500 bytes and CUBIC.

```sh
python -m benchmarks.machines deal run HOST... --sites 600 --real-size --turns whole --passes 1 --apart
OMP_NUM_THREADS=2 python -m benchmarks.machines run run HOST --real-delay --trainer process    # on each machine
python -m benchmarks.time_table run    # with the samples and the sites' events copied back
```

- **What was cut.** Local training was 4 steps in 60 s, in place of 36 hours. There were 22 passes in place of 882. The median site had about 1,500 rows, and not 6.7 GB. No site was offline for a while, as 15% are in the real job.
- **Machines.** They were 120 AMD EPYC virtual machines with 4 cores and 16 GiB, whose speeds differed by a factor of 2. Their packets went through tunnels. The five sites of a machine were in cells that work at different times.
- **Links.** Each site paces itself to 2 Mbit/s in both directions. From early in the first pass until shortly before the seal, each machine was also held to 2 Mbit/s, with a queue of 100 ms.
  In the average and the seal all sites work at once, so a machine had 10 Mbit/s, and five sites shared its four cores. That lengthens their computing.
- **Deaths.** Six machines, or 5% of the sites, were destroyed without warning: two early in pass 10, two while pass 14 gathered its gradients, and two as pass 19 began.

## Each phase, beside its limit

Times are seconds from the cutoff, until half of the sites, 90% and the last had finished. A site has finished the passes when it has made its last step.

| Phase | Half | 90% | Last | Took | Limit | Times that | Planner's floor |
| --- | --- | --- | --- | --- | --- | --- | --- |
| The average | 51 | 53 | 57 | 57 | 11 | 5.2 | 12 |
| 22 passes | 1,712 | 2,806 | 2,961 | 2,904 | 1,426 | 2.0 | 1,514 |
| Writing the result | 4,355 | 4,355 | 4,357 | 1,396 | 0 |  | 0 |
| The seal, until `assessed` | 4,833 | 5,066 | 5,116 | 760 | 207 | 3.7 | 208 |
| The whole merge | 4,833 | 5,066 | 5,116 | 5,116 | 1,644 | 3.1 | 1,734 |

The limit counts only the links, with the bytes that the kernel saw. It has no computing.

- For the average, it is the mean site's bytes at the link's rate.
- For a pass, it is the mean member's bytes at that rate, and three round trips. A member must have its change before it can send its gradient, so the two do not overlap. That makes 67 s for a usual pass.
- For the result and the seal together, it is one download of the 50 MB result, which every site needs. Writing the result at one site is a choice of the design, so it adds nothing.

The planner's floor is the same sum with the planned bytes.

## What the machines did

Half, 90% and Last are seconds from the cutoff, from the pass's roster, from the last step, and from the moment when the result was written. For a pass they are medians over passes 2 to 22.
The shares are those of the sites in that stage, up to the 90%. They come from the kernel's counters, which were read every second: processor time first, then the bytes of the link's busier direction, and then the disk.
The rest is waiting, so a link at half of its rate counts as half waiting. "For" names what the protocol needs next in that stage. The last column compares the last tenth of the sites with the others.

| Stage | Half | 90% | Last | Computing | Sending | Receiving | Disk | Waiting | For | The last tenth |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| **The average** |  |  |  |  |  |  |  |  |  |  |
| Freeze the weights | 10 | 12 | 17 | 70% | 0% | 0% | 4% | 25% | a processor | computed 2 s more, waited 1 s more |
| Save them at three peers | 26 | 28 | 32 | 7% | 16% | 12% | 3% | 61% | its keepers | began 3 s later |
| Agree on the contributors | 32 | 33 | 37 | 16% | 17% | 10% | 4% | 53% | the slowest site | waited 2 s more |
| Sum, spread and write | 51 | 53 | 57 | 22% | 24% | 13% | 4% | 37% | other sites' sums | computed 1 s more |
| **A pass** |  |  |  |  |  |  |  |  |  |  |
| Hear of the pass | 2 | 5 | 6 | 2% | 0% | 1% | 1% | 97% | the roster | waited 3 s more |
| Owners make the changes | 25 | 31 | 35 | 6% | 0% | 39% | 0% | 54% | their states | received for 5 s more, waited 2 s more, began 2 s later |
| Fetch the changes | 72 | 76 | 82 | 13% | 43% | 26% | 0% | 17% | owners and relays | waited 5 s more, sent for 3 s more |
| Compute the gradient | 90 | 96 | 103 | 97% | 0% | 1% | 0% | 1% | its trainer | began 6 s later, computed 5 s more |
| Owners gather the gradients | 124 | 128 | 131 | 16% | 46% | 22% | 0% | 17% | slower members | received for 6 s more, waited 4 s more |
| Owners step | 126 | 130 | 134 | 81% | 6% | 0% | 1% | 12% | a processor | began 8 s later |
| **The result** |  |  |  |  |  |  |  |  |  |  |
| One site gathers the states | 524 | 524 | 524 | 5% | 0% | 68% | 0% | 26% | the last owners |  |
| It writes the result | 538 | 538 | 538 | 97% | 0% | 0% | 0% | 2% | its trainer |  |
| **The seal** |  |  |  |  |  |  |  |  |  |  |
| Hear that the passes are over | 856 | 857 | 858 | 1% | 2% | 2% | 0% | 95% | the writer and its cell | waited 44 s more |
| Fetch the result | 1,317 | 1,549 | 1,598 | 6% | 28% | 25% | 1% | 40% | the cell before | waited 259 s more, received for 56 s more, computed 5 s more, were on disk 2 s more |
| Score it | 1,335 | 1,567 | 1,618 | 91% | 2% | 0% | 0% | 7% | its trainer | began 300 s later |
| **All sites, in the whole passes** |  |  |  | 1% | 2% | 1% | 0% | 95% | their turn |  |
| **All sites, in the whole merge** |  |  |  | 2% | 4% | 3% | 0% | 90% | their turn |  |

## Why the last were last

- **The roster** reaches a tenth of the members 3 to 4 s late. The caller writes it to all of them at once, and in pass 4, 14% of the bytes of those seconds were sent again. We think that it overflows the link's queue.
- **States** travel on one new connection each. Dialling takes 3 to 4 s, and TCP then needs about 9 s to near the link's rate. States grew from 0.9 to 1.9 MB a part during the run.
- **Gradients** were late for more work, and not for a slower machine, which was our first guess. Their time, of 8 to 23 s, follows a site's rows (r = 0.84) and hardly the time that its machine took to freeze the weights (r = 0.17).
- **Owners** also differ in work. There are 51 parts for 34 members, so half own two. Those step 12 s later.
- **The result** waits for one site. It gathered 96 MB of states in 496 s. It then sent the result 2.2 times, and its cell needed 600 s for what one link carries in 207. The copy to a second cell took 250 s more, and began only then.
- **The seal** passes the result along a chain of all cells. The first had it after 254 s, and the last after 724 s. Each cell added about 30 s. Dead sites broke the chain, and 458 of 569 downloads counted as lagging and turned to their own cell. There is no calm run to say how much of that the deaths cost.
- **Deaths** cost the passes little time. Passes 10, 14 and 19 took 138 to 145 s, and a cell with dead members takes 4 s longer for its roll call.

## Single passes and transfers

| Seconds for | Count | Median | Slowest 5% | Slowest 1% | Slowest |
| --- | --- | --- | --- | --- | --- |
| A pass, from one roster to the next | 21 | 134 | 145 | 145 | 145 |
| A member's gradient, from the roster | 687 | 90 | 103 | 108 | 114 |
| One transfer of states | 1020 | 21 | 28 | 31 | 43 |
| One transfer of updates | 21908 | 25 | 42 | 46 | 61 |
| One transfer of gradients | 20983 | 23 | 31 | 34 | 70 |

With 21 passes, the slowest 1% is simply the slowest. A pass starts all of its 33 transfers of a kind at once, so each takes about as long as all of them.

| Pass | Took | Gradients | Lots | Stepped | Members in a step | MB a member |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 71 | 34 | 34 | 33 | 33.8 | 5.9 |
| 2 | 117 | 34 | 34 | 33 | 33.4 | 13.3 |
| 3 | 134 | 34 | 34 | 33 | 33.9 | 15.9 |
| 4 | 134 | 34 | 34 | 33 | 33.8 | 15.6 |
| 5 | 131 | 34 | 34 | 33 | 34.0 | 15.5 |
| 6 | 132 | 34 | 34 | 33 | 33.3 | 15.6 |
| 7 | 139 | 33 | 33 | 32 | 33.0 | 15.7 |
| 8 | 116 | 33 | 33 | 32 | 32.1 | 15.1 |
| 9 | 138 | 33 | 33 | 32 | 32.5 | 15.8 |
| 10 | 142 | 31 | 33 | 32 | 30.9 | 14.8 |
| 11 | 131 | 33 | 33 | 32 | 31.9 | 15.6 |
| 12 | 139 | 33 | 33 | 32 | 32.9 | 16.2 |
| 13 | 131 | 32 | 32 | 31 | 31.7 | 16.0 |
| 14 | 138 | 32 | 32 | 29 | 29.9 | 15.9 |
| 15 | 131 | 33 | 33 | 32 | 32.9 | 16.0 |
| 16 | 136 | 33 | 33 | 32 | 32.8 | 16.2 |
| 17 | 145 | 31 | 31 | 30 | 31.0 | 16.6 |
| 18 | 141 | 31 | 31 | 30 | 30.9 | 16.3 |
| 19 | 145 | 33 | 34 | 33 | 32.5 | 15.7 |
| 20 | 134 | 34 | 34 | 33 | 33.8 | 16.1 |
| 21 | 139 | 30 | 30 | 29 | 29.9 | 16.6 |
| 22 | 134 | 32 | 32 | 31 | 32.0 | 16.7 |

## The lost steps

In every pass, one lot was not stepped. It always held the input layer, whose state no site ever fetched. That layer is rounded finely, so its gradient has about 400 kB, where a block with more weights has 100 kB.
Lots were dealt by their count of weights, so its owner had to fetch 17 MB, and the others 3.3 or 6.7. All of its transfers shared the link evenly. At most 7 had ended when the baton went on and the step was cancelled.
Of 1,122 steps of a part, 48 were lost: 44 in this way, and 4 with the two owners that died in pass 14. The run reported 21 passes, and did not say that it was cut short.

## Checks

All 600 sites reported one digest for the average, which was not recomputed. No site had finished, as said above. A budget had 965 MB, so these 22 passes do not test the cap. They do show that the ledger agrees with the kernel.

| Check | Found |
| --- | --- |
| Sites that finished | 0 of 600 |
| Different final models | 0 |
| MB sent, by each site's ledger | 76 at the median, 182 at most |
| MB sent, by the kernel | 76 at the median, 183 at most |
| Sites over their budget | 0 |
| Bytes that TCP sent again | 0.8% |
| Time without a processor, against computing | 20.8% |
| MB of memory, the daemon's peak plus the trainer's | 2,398 at the median, 2,720 at most |

## The whole job, by arithmetic

This is not measured. The plan's 882 passes would take 33 hours at 134 s, against a limit of 16.4. The average, the result and the seal add 37 minutes, against a limit of 4.
So the passes are 98% of the merge, and it would just fit into the 36 hours that it has, with no room for sites that are offline. Sites with all of their data would use the whole time that a gradient is allowed.

## Standing owners

[Standing owners](standing-owners.md) had only been simulated. To see how long their pass takes on real links, we ran 15943f10 on 100 machines of 2 cores, with one site each and the same links. Three cells are the fewest that keep owners outside the working cell.
`--duration 12h` gave them the matrices and the forecast of 600 sites, which is 132 s a pass. There were no faults, and the run was stopped after four passes. **All 18 lots stepped in every pass,** so the input layer is no longer lost.
But passes 2 to 4 took **147, 165 and 176 s,** which is 2.4 times the limit. Three passes are too few to say where that settles. The most memory was 2.7 GB.

| Stage, in seconds from the roster | Half | 90% | Last | Computing | Sending | Receiving | Waiting |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Owners make the changes | 7 | 10 | 23 | 25% | 3% | 6% | 66% |
| Fetch the changes | 63 | 68 | 70 | 11% | 30% | 25% | 34% |
| Compute the gradient | 85 | 94 | 98 | 95% | 0% | 1% | 4% |
| Owners gather the gradients | 122 | 158 | 162 | 5% | 13% | 33% | 48% |
| Owners step | 126 | 167 | 177 | 90% | 1% | 1% | 9% |

In the second pass, three owners had two large parts each, and fetched 17 MB where most fetched 8.5. The roll call took 10 to 12 s in the first lap, and 3 s after it.

## What to speed up first

1. **Even out the owners' loads.** With standing owners, a few large lots hold up each pass for about 35 s.
2. **Keep the links full while the changes travel.** Their 7 MB need 30 s, and take 47 s in the release and 56 s with standing owners. A relay can pass a change on only when it has all of it, and all of its downloads end together.
3. **Overlap the gradient with the links,** which are idle for about 15 s of each pass.
4. **Write the result where the states are, and spread it along a tree.** That would save about half an hour, which is under 2% of the whole job, but over a third of this run.
