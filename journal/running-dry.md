# Finishing on what is left

**Decision:** remove the waste, and leave the slack as it is. More slack would have come out of gossip, and so out of
accuracy. C is one contribution. Without faults a site sends about 5.5 C in the merge, and has about 3.3 C of slack.

## The problem

Of 10,000 fault seeds, 25 never finished, 142 more ran dry and were excused, and one passed its cap. We guessed that
forfeited tranches and substitutes redoing sums were to blame.

## Where the bytes went

`experiments/merge/waste.py` gives a cause to every piece that a site agrees to send. These are means, in C a site, at
`cecb88c`, over the 18 seeds from 20,000 to 21,199 that failed or were excused with small models and up to 13 sites.

| Cause | Store | Sum | Spread |
| --- | --- | --- | --- |
| Planned | 3.14 | 0.45 | 0.79 |
| Sent again after being lost in flight | 0.73 | 0.10 | 0.11 |
| For a substitute | 0.55 | 0.06 | |
| Sent again after being lost from a disk | 0.34 | 0.11 | 0.06 |

Forfeits came to 0.53 C. So the guess was half right: redone sums hardly mattered, and storing did. A keeper has up to
18 batches under way, which with a small model is all that it will ever pull, and they all end together.

## What we changed

| Waste | Change |
| --- | --- |
| After a wave of restarts, each site replaced every keeper that was not back yet | A keeper is replaced at once only while at most a quarter of the cell is down or just back, and bytes are spare. Otherwise it gets a grace period, with a quorum. |
| Batches in flight | They shrink to an eighth in such a cell or while connections keep breaking, and halve after a failed pull. |
| Sums redone for members that were only cut off | In such a cell, a site that is short of bytes waits two grace periods first. |
| Restored copies left too little for the next fault | One more copy must leave 1.25 C, on top of a whole contribution and a whole sum. |
| A lost disk was charged for all earlier lives again, so eight losses paid for some thirty starts | The cell remembers the last life that had a tranche. |
| A finished site forfeited half of its budget at each restart | A restarted one opens that half only once it has lasted, and its tranches start small. |
| A holder could not tell that its three fellows had silently lost their pieces | It infers that from what they ask for. If it cannot afford four contributions, it makes the cell's sums itself, and sends 1.3 C. |
| Bytes were held back for pieces that nobody needed any more | They are released after the storing deadline. |
| Waiting for a lost contribution spent the last reserve on polls | One poll to a source, at intervals that triple once the merge has stalled. |
| A cell that could not afford its copies hung, with every site 95% stored | It goes on with the copies that it has. |

## What did not work

- **Small batches for all keeping.** Earlier measurements put 64 kB pulls at 1.14 to 1.26 times the floor against 1.06,
  so they would have slowed every run to help a few.
- **Tranches that shrink towards the end of the budget.** With 23 members the calls for a tranche then cost a third of it.
- **A last holder that turns down all but the peer who would otherwise redo the piece.** It saved the spread, about 1 C,
  but still sent 3 to 4 C of pieces, and 4 of 34 hard seeds failed with small models. With collecting in its place, 1 did.
- **Collecting whenever the fellows are out of reach.** A site that is cut off sees the same, and took over the whole sum
  just as its link healed (seeds 27916 and 29040). It now needs a lost disk and a quorum.
- **A grace period before redoing sums, whatever the budget.** It kept substitutes from fetching the pieces that restore
  a dead keeper's copies, so its mates paid more. Waiting only when bytes are short cut redone sums from 0.14 C to 0.09 C
  on 32 hard seeds, and their failures from 5 to 2.
- **Not forfeiting with an intact disk** cannot be made safe: a disk rolled back within one tranche looks intact.

## The cap, and a site that forgets

In seed 27369 a spent site lost its disk three times. Each new life greeted 22 peers before it heard that it was spent.

| Option | Why not, or why |
| --- | --- |
| Listen first, and wait to be told | At the first start every disk is empty, and nobody would speak. An old disk looks sound, so every restart would have to wait. And being told takes a handshake too. |
| A larger margin | Each life costs a handshake with every neighbour, so a few lives would take the whole slack. |
| **Ask one member, and call nobody else until it answers** | A life costs one handshake and one call. The margin is unchanged, and covers twice as many lives as the cell has other members. A start takes four more round trips. |

No option covers any number of lives. A site with an empty disk is in the state of its first start, so it does what it
did then, and that must include sending something.

## Counts along the way

To find failures sooner we ran only the seeds from 20,000 to 29,999 that draw the heaviest faults: about a quarter of
them, with up to 24 sites. In a first sample, such seeds held 26 of 33 failures. We tuned on these, so they flatter.

| Models | Commit | Seeds | Broken | Excused |
| --- | --- | --- | --- | --- |
| Small | `31910dd` | 1,300 | 9 | 6 |
| Small | `a4df7fc` | the other 1,159 | 6 | 5 |
| A million | `31910dd` | 500 | 2 | 0 |
| A million | `a4df7fc` and just before | the other 1,959 | 2 | 1 |

None of these passed a cap or forgot more than the margin. Before the changes, the unselected seeds from 20,000 had 13 dry
endings in 1,318 with a million parameters, and 17 in 1,150 with small models.

## The last broken seeds

Three were broken in 40,000 to 49,999 at `77d4dec`, and seven in 50,000 to 59,999 at `f4f48d1`. We had put them all down
to running dry. Most were, and [resuming transfers](resuming.md) mended five. The others each had a cause of their own.

| Seeds | Cause | Change |
| --- | --- | --- |
| 50397, 42222, 53646, 31092 | The last of a group sent its dead or wiped mates' contributions to substitutes, and then could not place its own. The rest of the cell had 2 to 4 C to spare, and had already pulled those pieces to add them. | A substitute or a restarted keeper pulls from the cell as soon as the contribution is announced, and not only once it is decided. |
| 54306, 45932 | Members dropped out for seconds at a time, and each time their sums were redone: about 1 C a site. | After three returns within four grace periods, a cell waits before it redoes sums or replaces keepers. |
| 53009 | No shortage at all. One restart made "too many slow sites", so a keeper at 3% of its rate counted as sound again. | Slow links are counted apart from restarts. |

Two wrong turns:

- **Letting a site spend half of its share of the spread on its own contribution.** In a cell where all are short, some
  then got their copies and the others were excluded. With copies from the cell, no seed needed it.
- **Holding any keeper's pull at a member that expects the pieces.** That closed a circle of waiting, in 13 of the first
  4,000 seeds of the next run. Only pulls that cannot be owed are held.

One failure in a thousand seeds is too few to work with. So we also ran the seeds that draw four or more faults with the
budget cut by 1.3 C, which is 40% of the slack. Of 2,246 such seeds from 70,000, with up to 24 sites, 4 broke and 2 were
excused. One of them, 70555, had hung with 1.2 C left at every site: each held bytes back for pieces that nobody wanted.
Those bytes now go to the spread after the storing deadline, as they already did to the sum.

The next 10,000 fresh seeds, from 80,000 at `7d4868c`, had three broken, and two of those were holes in the cap's
bookkeeping. Neither passed a cap.

| Seed | Cause | Change |
| --- | --- | --- |
| 83594 | The margin covered meeting a cell, but not a site's counterparts in 17 other cells. | It covers both. At 600 sites that takes 1% of the gossip. |
| 87877 | A damaged disk lost its meter but kept its count of lives, so the site took those lives as paid for. They had also downloaded the result before any tranche covered them. | Without a meter, every life that no tranche covers is charged. A download first gives the cell a moment to record one. |
| 87970 | Four deaths left one site as the last holder of five contributions. It could have afforded to collect, but that needed a lost disk. | It also collects when it has a quorum, failures do not look brief, and it cannot pay for sending. |

## Waiting that nobody could see

The audit on separate machines then saw the spread stand still for over 70 s, twice in two runs, while `status` named
nobody. Restarts and a one-way cut late in training had made two sites think that the cell was flickering. So they waited
two grace periods before redoing the sums of three members, counted from the manifest. Yet the cell had just waited out
those very members, and excluded them. The simulator never objected, since it asks only that a merge ends.

A site now does not wait for a member that is excluded and still down. For any other it counts from when that member went,
and `status` names it. In the simulator's retelling, the time from the manifest to the model fell from 87 s to 15.

## A run that nobody contributes to

Seed 122603, of 10,240 more, broke the trainers of all four sites. Three found that there would be no model, and exited a
grace period later. The fourth came back after that, and waited for a quorum for ever.

Our first fix had sites stay until the absent ones were back. That failed on the same seed: one return made a site presume
that all were back, and the last site then waited for those that had left. So if anybody is absent, sites now linger in full,
as they do with a model. The checker had demanded that all exit. It now demands that all know by then, and exit after lingering. An
independent reader found that weaker in two ways, so the linger is now checked for safety too, and allowed only if a site may have been away.

## A wait that doubled

In seed 147698 a healthy site was excluded with most of its bytes unspent. Two of its keepers were gone, or had a full
disk and seemed to come and go. The wait before a substitute doubled each time that it *began*, and each flicker began it
again, until it outlasted the storing deadline. It now grows only when it has run out.

## What is left

Each fix above was followed by a block of fresh seeds.

| Seeds | Commit | Broken | Excused |
| --- | --- | --- | --- |
| 10,000 from 110,000 | `61c0f9f` | 0 | 2 |
| 10,240 from 120,000 | `a0d856d` | 1, since fixed | 1 |
| 10,240 from 140,000 | `09cbd77` | 3, of which one is fixed | 2 |
| 10,000 from 160,000 | `2c804c4` | 1 | 0 |
| 10,000 from 180,000 | `3bd8610` | 3 | 2 |

So the first block was luck: about one seed in 4,000 runs dry. No slack covers every run of faults, and these seeds still do:

| Seed | Faults |
| --- | --- |
| 142229 | Three sites of a group die together, just before it is stored. A fourth rescues their contributions, and has too little left for a second copy of its own. It is excluded |
| 148946 | Four sites of five lose all their pieces, and connections break. The fifth restores their copies before it knows that it is the last holder, and cannot send the rest. Nobody finishes |
| 164499 | A site runs twice through five spells of lost messages. The copy that finished is thrown away, and the other cannot pay for the last 9 pieces of the model |
| 112245, 113518 | About 30 crashes among 8 or 9 sites. Pieces sent again because a disk lost them cost the mean site 1.3 to 1.4 C. Excused |
| 31092 | Three sites of nine restart 15 times, and lose their disks in 8. One never gets the model. Excused |
| 182470, 182660 | A healthy site is excluded after three deaths and a lost shelf; a fleet of 21 that restarts under lost messages never finishes. Both have sites near their caps. Not traced further |
| 121157, 144625, 145105, 183798, 187643 | Excused, and not traced |
| 20837, small | 64 sites, all restarted twice inside the merge. With so small a model, a batch is a quarter of a contribution |

Seed 183391 is also open, and is of another kind. A full disk froze a site at its first start, and a second copy ran meanwhile.
The first then finished catching up without hearing of it, and so counted 0.4 MB too little. It was superseded and charged at its
next tranche, some 200 bytes later, and stayed within its cap.

The audit's last run showed that a site can still wait its two grace periods for members that are long dead: 103 s from the manifest
to the model. We suspect that a site which was itself cut off forgets since when they have been down.

## Pulls that led nowhere

Seeds from 8,000,000 at `a14f8c5` left eight open outside the align stage. We replayed each at that commit with one change
added, since a seed's meaning moves with the code. We had blamed restarts for most, because the checker's message does.

| Seeds | Cause | Change, and what it gained by itself |
| --- | --- | --- |
| 8003537 | A keeper's downlink was backed up while its uplink was sound, so it never called itself slow. It held its fellows' pulls for the thirds that it relays, and three sound sites were excluded. | A keeper that has got nothing for the storing time and a grace period turns to the contribution's site, unless that is silent too. The story excluded three sites, and now none. |
| 8015800 | The restarts were in another cell. The last holder of four contributions was slow, and its peers cancelled their pulls whenever a refusal by an empty holder expired. It paid for each again. | A pull stays with a slow source that is up, if the other source has turned the site down and sent nothing since. In the story the holder sends 3.8 C in place of 7.3. |
| 8005176 | A site restarted with the decisions on its disk, and began its sums before it heard that its peers had finished. Nothing withdrew them, so it dialled across the fleet, for up to 350 kB a life. | The site compares its work with what it has begun, and not with what it would begin now. |
| 8001362, 8004267 | A finished site forfeited its prepaid bytes with its disk, and restarted three more times. The allowance for a lost disk counted as traffic, so the next tranche was four times the smallest. | Tranches grow with the bytes that were sent. That saves about 160 kB at each lost disk. |
| 8000850, 8004255 | Undecided members were not named just after a quorum returned. | `bbaf0c9` alone mends both. |

The first three changes leave the window as it was, on three seeds of `timing --sites 48 --slow 10% --killed 10%`. We also
tried smaller tranches at a finished site. That did not save 8004267 by itself, and no seed needed it with the rest.

Three weaknesses remain:

- **Seed 8015196 never finishes.** Seven sites of nine die or lose their pieces, and two last holders both collect. A
  collector sends no copies, so neither gets the other's.
- **A site whose downlink alone crawls keeps its share of the sum.** The fleet then finishes late, by 690 s in 8003537.
- **A finished site that loses its disk has only a few restarts left,** since it forfeits what it prepaid. The last change
  moves that limit, and does not remove it.

## The open seeds

At `9219165` and `f298d47`, which simulate alike, 23,000 seeds ran in blocks from 21,000,000 and 22,000,000. Five broke. Four
more broke in a run at `fdb1b83` that was stopped part-way, and are marked with a star.

| Seeds | Fault | What is known |
| --- | --- | --- |
| 21000190, 22000663, 20012291\* | Out of budget | Not traced |
| 22005933, 20014293\* | A contributor was never saved | Not traced |
| 21018111 | 92 kB forgotten | The site's disk was full from the start, and it restarted twice, so nothing recorded its calls |
| 20002642\*, 20010316\* | 60 and 120 kB forgotten | The first had lost its disk. Not traced further |
| 22004156 | Aligning took 23 kB of the commit's bytes | Not traced. A site now serves its last totals after the commit has begun, which may be the cause |

## With turns

Aligning's bytes are now the commit's reserve, which at the default precision is many times the commit itself. Five things changed besides.

| Fault | Change |
| --- | --- |
| All three holders of a contribution reached their caps, and its third keeper could not find the pieces that a substitute had added. A survivor stayed unsaved | The keeper also asks the members next in line for each piece |
| A dead seat's pieces all fell to one holder, since both were dealt by the piece's number | A decided copy is dealt by row as well. The busiest mate sends 3.84 C at most on five seeds, where it sent up to 4.0 |
| A site that had been cut off forgot since when a member was gone, and waited two more grace periods for it | It counts from when it last heard that member. Nor does it wait for one that has handed its work away |
| At 10.8 bits, a fifth of the sites ran at half speed, and handed off all their work. They ended with four fifths of their budgets unspent, and a third of the fleet at its cap. Three survivors were never saved | Where bytes are tight, a site hands off its work only below 30% of its rate. The busiest site then sent 83% of its budget in place of 97%, all were saved, and the window was the same |
| Behind a firewall that forgets connections, handshakes took gossip's last 6 rounds of 128 | Upkeep may take 6% of aligning's bytes first |

A pause before a spare copy turns to the holders gained nothing, because a short cell puts off the substitutes' work too. Collecting [has gone](average-window.md#collecting-has-gone).

At 10.5 bits and without aligning, the budget is still too tight for waves of restarts. Of 64 real sites on 8 cores, two runs each:

| Faults | In the model | Saved | Busiest site |
| --- | --- | --- | --- |
| The fleet restarts three times | 64, 64 | 64, 59 | 94% of its budget |
| A third of it restarts seven times | 64, 62 | 64, 61 | 94 to 95% |

The unsaved were at their caps. The two that were excluded had been killed twice within 10 s, and had not met their cell in between. A site that keeps
restarting is probed ever less often, so probing it steadily through its grace period might have kept them. With the planner's own choices,
all 64 were saved in both cases, on 38% of the budget.
