# Seeds and the audit, on the way to 0.14.0

All of this ran on four cores of a machine whose load was between 35 and 100. A seed took about ten seconds, so the sweep is far short of 10,000.

## Fresh seeds

| Commit | First seeds | Modes | Seeds | Broke a checker |
| --- | --- | --- | --- | --- |
| 0f90a37a, which is 0.13.0 | 61, 62 and 63 million | Eight mixes of options | 448 | `--seed 62000173 --healing` |
| 01449f93 | 64, 65 and 66 million | Ten mixes, six of them with `--whole` | 347 | None |
| 53488428 | 67, 68 and 69 million | The six with `--whole` | 215 | None |

One more batch, `--seeds 63000030:63000060` on 0.13.0, was stopped after 15 minutes with a small share of a core, and is not counted.

In the failing seed, 7 of 15 sites lose power, and `finish --quick` comes meanwhile. The average ships nine seconds before they return. That is a known issue.

Another 88 seeds gave sites random flaws and amounts of training beside the usual faults, to try [the rules for such weights](last-resort-weights.md). All finished, and no average mixed weights with different flaws.

## The eleven seeds that failed on 0.12.0

They ran again on 0.13.0.

| Seeds | Now |
| --- | --- |
| 31001739, 31001904, 32002910, 44001703 | Pass. Nobody mended them, and a seed's faults move with the code |
| 31003285, 45002822 | `finish --quick` comes while the working cell has no power, or no disk space. Its passes are lost |
| 44002651, 45001253 | Every copy of the result rots just after the last pass |
| 45000413 | An absence spans two turns. That was mended for 0.14.0 |
| 33000257 | A site loses its disk again and again within a minute, on a budget of 9.6 MB. Each life forfeits 200 to 330 kB, and the last cannot pay for its calls |
| 44002641 | Stopped after four minutes, without a result |

A wiped site that learns of the seal could skip its cell, and pull the model from one neighbour for a few kB. No other machine would then count those bytes, so [the cap would not hold](what-a-lost-disk-forgets.md). It was not built.

## The audit, with `--seed 6301`

| Scenario | On dc4d32a7 | Later |
| --- | --- | --- |
| `death-after-saved` | Passes | |
| `align-restart` | Passes. One site still sent 32 kB before it had caught up, where a wiped one may send 26 | |
| `salvage` | Fails: the seal named the sites that the salvage goes without as a reason for a cut | Passes on 53488428 |
| `bad-user-code` | Fails: it demanded that sites which failed at a fifth of their steps contribute | It now has one late failure that must contribute, and one early one that must give way. One run failed because a site began late and never took a sound step. The next, on 53488428, passed |
| `align-running-low` | Fails, as before | |
| `turn-rivals` | Fails, and loses a turn | Still late, but makes every turn |
| `align-trainers` | Fails | |

### Two cells that cannot reach each other

The second cell could not get the first one's hand-over. After 90 s it was skipped. In the next lap it called the hand-over lost, and went back to the one before, which threw away 86 passes that four running sites held.

A site that lacks the hand-over already asks the other cells whether any holds it. It now also asks one of them to fetch it. Asking all of them would cost the makers one copy for each cell.
On real nodes both hand-overs then crossed, within 45 s each. The closing needs all cells at once, and waits for the one that it cannot reach, so the scenario still misses its 240 s.
The same story in the simulator ships all 86 of its planned passes before its deadline.

### Hung trainers

The passes stood still for 187 s, which is the time for which a hung trainer is expected back. I tried ending that wait once the run is past its deadline and half of the trainers are ready.
In the simulator that gained nothing: 237.6 s for seven passes either way. By reading, a second wait of three minutes then binds, for a turn that has lost half of its members.
Both waits are what lets a fault that heals cost no accuracy, and both are small in a run of hours. So the change was taken out, and the scenario still fails.

### A dark cell that returns in the closing

One more byte in each decision made a story fail, in which a cell returns after ten minutes and must take the closing's last passes. It also failed on 0.13.0, for one seed of four.
Probes of a site that is down grow ever rarer, so the next one came after the closing had ended. They now begin afresh with the closing, and five seeds of five pass.

## Two reports that had been seen once

`watch` showed finished sites as training. It meant to keep each site's last look for the end, but a look that needed a new connection could use up the last two. And if the run was late, all last looks were spent at the deadline.
Each look now leaves room for a dear one, the last looks are spread over the time after the deadline, and a site that is no longer asked is shown as such.

`skerry demo` shipped the plain average on crowded cores. It did so again, with all of its steps and all 306 passes made. Crowding is not the cause: [the demo's passes have nothing left to gain](bug-tests-race-the-clock.md#the-demo-ships-the-average-on-any-machine).
