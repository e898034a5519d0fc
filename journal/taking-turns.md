# Taking turns without a leader

## The problem

When every site paid for every pass, 600 sites bought 600 copies of the same 270 steps. Letting one cell work at a time buys
over ten times as many, but adds three questions that the log of [one stage](agreeing-on-a-pass.md) did not have: who says whose
turn it is, who notices that a cell is gone, and how 36 MB get from one cell to the next. The old stage had also failed in
three ways that had to go: its deadline ran on through outages (a split of two minutes shipped 24 in place of 85), daemons
without trainers used passes up, and on crowded machines its own timeouts made every site dial every other.

Figures are from the fault simulator, one run each, unless they say "real":
`python -m experiments.merge.turn_timing`, which times one lap and the closing. *Stand-in* is 96 sites, 1M parameters,
500 kbit/s and 100 ms. *Real size* is 66 sites, 50M parameters, 2 Mbit/s, 1.2 s, and 3 s for a gradient and a step. The floor
of a pass is its bytes on one link, two hops and that work.

## Who says whose turn it is

| Option | Verdict |
| --- | --- |
| Consensus on each hand-over | Not built. Three fleet-wide round trips and a quorum for each of 60 turns, to prevent something that costs only bytes |
| A timetable on the run's clock | Not built. A slow fleet would lose its passes, and an outage its turns, which is the old fault again |
| Each member tells its counterpart what its own trainer made | Not built. Replay is not bit-exact, so the next cell would start from 32 slightly different states |
| **A baton, made by the last round of the turn's own log; everywhere else the highest wins** | Shipped |

The log already gives a cell one answer to one question, so the end of a turn is one more round. Members put in the names of
what their trainers made, the commonest wins, and the root makes the next baton from it. The others patch their chunks to it.
Between cells there is no agreement at all. Batons are ranked, and a site follows the highest that it has heard of. An end
outranks every turn: otherwise half of a healed fleet could wait in the seal while the other half waited for it in a turn.

## Roll calls

The first passes of a turn cannot start until members have the model and their trainers have read it, and a power cut raises the
same question in the middle. I wanted one answer, and it is a round with no gradients that counts who is ready and who expects
to be. It repeats at growing intervals until nine tenths are ready, and asks for fewer the longer it has waited. The same round gathers the results after the last pass.

The first roll call waits for nobody. So the dead are found while the hand-over is in the air, and a site that died while its
cell was idle, as 17 in 18 do, costs little or nothing.

With roll calls there is no need for a clock. I had meant to count only working time against `align_time`, with a limit of
some multiple of it. But any multiple fails some fleet whose links run at a tenth, and the only cost of having none is lateness,
which `status` shows and `skerry finish` ends. So `align_time` bounds the plan and nothing else.

## Skipping a cell

The next cell looks at the working one four times a turn, for 300 bytes a look. Others look only when a baton is late. A site
skips a cell when six of its members fail or say that they lack a quorum, twice in a row, while a majority of its own cell and
of all cells can work. Falling back to an earlier hand-over, when nobody can supply the last, is the same act with another start.

| What went wrong | How I knew | The change |
| --- | --- | --- |
| An hour's split in halves healed, and the first site to notice skipped the working cell, whose members had not yet | A story: 104 of 113 passes | The first finding warns the cell, which probes its members again. 113 of 113 |
| One of three cells was cut off for 40 s and was skipped. The other two finished all of their turns before it had one | Real, 12 sites: 49 against 65 without the fault | A dark cell gets `(2 / cells)²` of the plan's time to return, and at most three minutes |
| The holders of a hand-over were alive, but could not pay to send it | Reading | A site offers only what it can pay for, so that counts as lost |

## Making up for a dark cell

The audit found that a skipped cell of three cost 2 points, and that a closing which stopped for lack of gain wiped out the reason. `718ef09` changed four things.

- A baton keeps the last trouble. Only the outcome decides whether to name it: when a tenth of the passes or of the cells is missing.
- A cell that comes back takes its missed turn in one more lap.
- Each turn's last roll call says what its poorest member can still pay for. Cells with bytes beyond the plan make the passes that others miss.
- When over a quarter of a turn's members drop out, it waits up to three minutes for them. Single deaths still cost no wait.

| Real, 12 sites: points below the twin | Before | After |
| --- | --- | --- |
| `turn-rivals`, seeds 7101, 8233 and 9417 | 2.0, 2.2, not run | 0.4, 0.5, 1.1, with 551 to 561 of 561 passes |
| `turn-cut-off`, seed 9417 | 1.3, with 379 passes and no reason | 1.2, with 551 passes and the reason |

So more passes mend a cell that is only skipped, and not one whose rows the closing never sees. These fleets had bytes to spare, and a fleet without them cannot make up for anything.

## A turn that cannot go on

In seeds 62403203 (`--finish`) and 62201506 (`--small`) at `759e795`, one member had left for the seal and another could not copy the log. The rest reached a majority, so no rule applied, and they
sealed only when their polls had used up their bytes: after 446,000 and 31,000 s. Each earlier stall had got a rule of its own. Now members that reach each other, and see no log grow for three
turns' time, leave for the seal and say so (`8f2069d`). With that patch the two seeds seal after about 10 minutes.

Beginning the turn again was the other option. It would lose the turn's passes and meet the same cause. So in the closing, trainers hand over where the log ends. At first those passes were still
lost, because the seal took the commonest outcome, and the sites that had left first had no model. An outcome with a model now outranks them.

A fleet can still wait for ever for a *lost correction*. In the one seed that I traced to its end (62110631), every disk rotted in the second of the seal. Some site may have written the final model by then, so
choosing again could give two. That wait stays, by name, and every site has the average.

## The shape of a pass

The design expected two hops. That is right at the real size, where a pass has 99 slices and every member is the root of three
stars. The stand-in's pass is only eight packets, and a star's root must then take in and send out 31 of them while 23 links idle.

| Stand-in, 10.8 kB each way; the floor is 0.53 s | A pass | Bytes a site |
| --- | --- | --- |
| 9 slices, stars | 1.02 s | 24.1 kB |
| 16 slices, stars | 0.75 s | 26.3 kB |
| 9 slices, trees of 9 | 0.80 s | 24.1 kB |
| **The same, sending first what has the furthest to go** | **0.67 s** | 24.1 kB |
| The same with trees of 6 | 0.74 s | 24.1 kB |

Today's plan has 6 slices of one packet, and a floor of 0.43 s. A root is idle while its relays gather and spread, so it now takes three more children (`c77cc38`).

| Children of the root, and of each relay; turns of 12 passes | A pass | In the closing |
| --- | --- | --- |
| 6, and 6 | 0.667 s | 0.955 s |
| **9, and 6** | **0.628 s** | 0.892 s |
| 10, and 6, 6, 5 and 4: the best of all two-level trees in a toy model, and only for 32 sites | 0.617 s | 0.888 s |

No tree can reach 1.25 times that floor. A packet takes 24 ms of a link and 50 ms to arrive, so the sites that hold it number at most N(t) = N(t - 1) + N(t - 3) after t packets' time. Reaching 32 takes
eleven, on the way up and again on the way down. With the gradient that is 0.57 s, or 1.33 times the floor. Only smaller packets are quicker.

The order was the surprise. A root answered its children as they had arrived, so the relays, which arrive last and have most
still to do, were answered last. More slices would be as quick, but their headers cost 9% of the passes, and accuracy comes first.
The planner now weighs stars against trees, and counts a daemon's processor too: on fast links it halves the slices.

## Not waiting for the slowest

| Option | Verdict |
| --- | --- |
| A parent goes on once most children are in | Not built. The late ones are those with most rows, which would be left out for good. It does not help against lost packets either: at 3% loss, two fifths of the sites get some slice of each total late |
| Poll a late peer, and pass it over after a round and a half | This was the old rule, and is deleted. It halves the cost of a silent death, but on crowded machines it sent every site to substitutes that were just as slow |
| **Wait for whoever answers. Sites that know their links are slow relay nothing, and only one pass in eight waits for them** | Shipped |

A site counts as slow if the transport says so, while the passes have begun without it, or if its hand-over took far too long. Whatever
of its addend misses a total goes back into its remainder.

## The hand-over

A list of chunks is a series of pieces, so it got resuming, holding and backing off from the commit's fetcher for nothing. Each
site pulls from its counterpart. If that is dead or slow, eight members of its own cell share the work, since their uplinks are
idle. For the closing, each cell pulls from the one before while that is still pulling, so nobody sends the model twice.

## Results

Against the floor, with the seal. The stand-in's rows are at `aab9186`, and give the worse of seeds 71 and 72 with faults. The real size has stars, and was not timed again.
An older plan with larger passes had given 1.40, 1.47 and 1.66. Today's gave 1.52, 1.59 and 1.64 before the root's three extra children, on seed 0.

The miss is mostly the two extra hops of the trees. A dead source costs a hand-over one timeout, which shows in the closing, as nobody has looked at idle cells. A slow site holds up one pass in
eight, and one for 8 s while it still fetches the hand-over.

| | No faults | 5% killed | 5% at a quarter speed |
| --- | --- | --- | --- |
| Real size: all of it | 1.05 | 1.09 | 1.20 |
| Real size: its slowest hand-over | 1.08 | 1.18 | 1.18 |
| Stand-in: all of it | 1.44 | 1.53 | 1.61 |
| Stand-in: its slowest hand-over | 1.15 | 1.61 | 1.37 |

Lost packets are the miss. On real TCP with no trainers (`python -m benchmarks.links passes --slices 8 --loss 0.03`), a pass
takes 0.75 s without loss, 1.32 s at 1% and 1.93 s at 3%, where its bytes and two hops take 0.45 s. It sends some 500 packets in
four steps, each of which waits for its last packet, and a lone packet is resent only after a timeout. BBR is no better. Sending
everything twice would cure it, and halve the passes. A least timeout of 50 ms in place of 200 (`TCP_RTO_MIN_US`) gave 2.07 s against 1.97, and 1.93 with `TCP_THIN_LINEAR_TIMEOUTS` as well, in one
trial each on a busy machine. It cost 1% more bytes, and was dropped. The timeout probably follows the queues' jitter, and not its least value.

A real hand-over of 36 MB had taken 220 s, where its bytes take 155. I timed its parts, but did not run it again. One sender on that link takes 1.04 times its bytes, rounding takes 5 s of a processor and
reading 2 s, and the baton and the index some six round trips. That makes about 177 s, or 1.14. With 0.1% of packets lost, the sender takes 1.57 times under CUBIC and 1.20 under BBR, so a few lost
packets would explain the rest.

```sh
python -m benchmarks.links patterns --pattern latecomer --peers 1 --depth 3 --batch-bytes 1290000 --round-trip-s 1.2 --rate-bytes-s 250000 --link-s 144 --loss 0.001
```

On eight crowded cores, a real site spent 104 ms of its trainer's time and 43 ms of its daemon's on each pass of `turbine`. Alone
on a core the trainer takes 37 ms: a third each for the gradient, the addend and the step.

At `a69f969`, on a busy machine, twelve real sites on a cut of `provinces` score 91.0 without faults. They score 90.9 after a split in halves of 125 s, 90.0 after a power cut of 105 s, 89.9 after one of 5 s,
90.6 with an old disk, 90.4 with a site cut off over the cutoff, and 89.0 with every link at a tenth. A power cut costs them 11 to 16% of the passes, in forfeited bytes. The short one lengthened the merge by 1 s
in one run and by 60.5 s in another, where passes resumed after about 15 s and then ran at half their speed.

## Wrong guesses

- I let a quarter of the members shorten a turn for lack of bytes, as before. One spent cell of three then ended the closing
  for all. Now it takes two fifths, and fewer just leave.
- Spent sites left one by one, so no single round ever saw enough of them, and the rest went on with 7 of 12 sites and said
  nothing. The log now counts all that have left.
- A spent site may still make small calls, to say that it is spent. A round that had rotted on every disk made those calls
  loop, and they ate the seal's bytes. They now have a limit, and catching up backs off.
- Turns of 4 sites are far worse than passes of all 12: 65 against 88 on a cut of `provinces`. A cell mirrors the fleet only if
  it is large.
- An addend's call is held until the total is known, so a parent that lost power and rebooted within seconds held it for ever:
  polls found it alive and at work. The old deadline had hidden that. A poll now also says whether the addend is there.
- With connections aborted twice a second, a real turn stuck for good. Each break made parent and child give each other up, and
  only polls, which back off, undid that. A broken call is now made again, without its payload if the parent still has that.
  Simulated, 8 sites then make 57 of 96 passes in 1.4 times the planned time; handshakes take a third of the bytes.
- At four aborts a second they made only 41, against the story's 48. After a reset both ends dialled, and paid for two handshakes. Now one gives way (`8797e2f`), and a child first asks a
  member that may have the total. The story passes.
- When all trainers were far slower than planned, every other pass went out empty and still counted: 16 of 32. Waits were
  learned only from passes that had worked. An empty pass is now free once, and each one doubles the wait.
- Leaving for the seal alone looked safe, as the seal waits for a quorum. But half of a cell could leave, and then neither
  half had one. The rest now follow.
