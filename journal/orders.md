# Orders: pause, resume and extend

A run of 72 hours could only be ended early. A later deadline and more bytes were refused, and nothing could stop the traffic for a while.

## One log for all orders

`finish` kept one order, and a rule chose between two. Now a site keeps the set of all signed orders, and what it does is a function of that set. So an order counts once, whatever restarts, splits and repeats there are.

| Option | Why not |
| --- | --- |
| A numbered sequence | Two copies of the observer, on two sides of a split, give the same number to different orders. A gap blocks later ones |
| Paxos in each cell | A cell without a quorum could not be paused or given bytes, which is when it needs them |
| Amounts as increments | A repeated command could not be told from a second one. So `--by` and `--budget` are totals, and the largest wins |

A site's standing carries a mark of its orders, and two sites that differ trade. Greetings alone are too late for a site with an empty disk: its own clock may be past the cutoff, and it would freeze an empty contribution. So orders also come with the votes that it catches up from.

## A pause stops the event loop's time

The protocols have about 80 timers, written as `sleep`, `wait`, `wait_for` and `timeout`.

| Option | Outcome |
| --- | --- |
| Make each timer aware of a pause | Not built. Every new timer would be a bug to come |
| Stop the site, and restart it at the end | Not built. Each restart forfeits a tranche and the visit under way, and the daemon cannot restart a loop of the user's own |
| Let the loop's time stand still: `stopwatch.py` | Shipped. A context variable says which timers stop. Sockets, probes and orders run in real time |

The run's clock leaves out the intervals that the orders state, so a site that was away agrees with the rest. An answer that arrives in a pause is kept back, or a timed download would have taken no time.

`tests/simulator/test_pausing.py` pauses ten sites for a day at six moments, with both kinds of passes. They send no byte in it, lose no pass, and spend under 3% more than a twin.

## What an extension buys

Whole passes already followed the bytes and time that are left. An extension lifts their limit, and takes the schedule back to where it would stand had all passes been planned, so the rate rises again and has fallen by the end.
Sketched passes get more laps, or a second closing once the first is under way. The second closing starts without the optimizer's state.

Eight real nodes ran `tones` with whole passes, on seed 701. One was killed and came back with an old disk, and one was cut off. `experiments/orders/twin.py` paused the first run for 35 s at pass 40, and extended it.

| Run | Passes | Most bytes of a site | Accuracy of the shipped file, on 20,004 held-out rows | Balanced |
| --- | --- | --- | --- | --- |
| Extended from 5 M to 12 M | 167 | 14.8 of 16.1 MB | 86.0 | 82.9 |
| Its twin, with the same faults and 21 minutes | 55 | 5.7 of 6.7 MB | 65.4 | 60.4 |

That is one seed, on a crowded machine. The command had forecast 134 passes. Taking the schedule back has not been compared with only stretching its rest, nor with a run that had 12 M from the start.

`python -m simulator --steer` gives orders among the faults. It broke no promise in 154 seeds with sketched passes, or in 96 with `--whole`.

## A bug that one more byte uncovered

The mark made greetings a byte longer, and `test_the_pieces_of_a_dead_site_are_found_where_they_were_dealt_though_others_add_them` hung. A site that is short of bytes puts pulls off for a while. Such a pull slept out its whole hold, which had grown to 500 s.
So sites got their pieces at very different times, all turned to the first that finished, and it ran dry.

| | Seeds that hang | Seeds in which a site ends under 100 kB | The last site finishes after the cutoff |
| --- | --- | --- | --- |
| Before the mark | 0 of 14 | 13 of 14 | 470 to 1,010 s |
| With it | 2 of 14 | 11 of 14 | 470 s to never |
| A pull ends when its source stops holding back | 0 of 20 | 0 of 20 | 320 to 350 s |

## Lines

`verify` grew past its ceiling by the check of the signed record, which nothing there could replace. Giving `finish` like the other orders took 35 lines from `ops`.
