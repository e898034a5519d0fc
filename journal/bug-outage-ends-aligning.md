# A long outage threw aligning away

**Found by** an independent test of the core, on real nodes. The other timers below were found by reading, and then shown by tests.

**How it showed.** Two sites of four were frozen or cut off for 730 s in the last pass. The fleet sealed no correction (75 in place of 89.8), and said
"no trainer took part in turn 1". No trainer had failed.

**Cause.** A trainer counted as gone 12 minutes after its last word, even if it had spent them waiting for the daemon's order. The same kind of timer ran on elsewhere:

| Timer | What went wrong | Now |
| --- | --- | --- |
| A trainer's silence in a turn | The above | It runs only while the trainer owes an answer and the site is awake |
| The same, after a restart | Trainers that read their data for over three minutes after a power cut lost every turn | One that the supervisor is starting is waited for. The supervisor ends a start that hangs |
| The same, after five beginnings of a turn | A trainer that had recovered was never heard again | Each pass beyond its furthest counts |
| The daemon's own view of its trainer | A machine that had slept for over three minutes found its trainer lost, and could decline to score | It counts time awake |
| A dark cell's grace | After an outage, a cell that came back a minute later than the others was skipped at once | It begins with the first look that finds the cell dark, and counts time awake |
| A turn's standstill | A pause counted towards giving up | It counts time awake |
| The wait for over a quarter of the members | It ran from when they were last heard, so an outage used it up. Three of nine missed 27 of 32 passes | It runs from when the turn first misses them |

The seal's proposer already counted only rounds that a quorum answered, and so needed no change.

**Fix.** As in the table. `waiting.AwakeClock` is the one clock that stands still in a pause. The first case now seals all 48 passes on real nodes (89.7).

**Tests.** `tests/simulator/test_long_outages.py`: three hours of cuts, pauses and power cuts, at each stage. `test_a_trainer_is_not_lost_for_having_slept_with_its_machine`, and `tests/merge/test_trainer_port.py`.
The stand-in trainer obeyed orders in no time, which had hidden the first case, so these stories delay each order.

**Cost.** A cell whose members died while it was idle waits up to three minutes for them, once.

**What remains.** A daemon cannot see a program with its own loop before that has joined, and [waits a bounded time](bug-slow-loops-lose-aligning.md) after a restart.
Sites that stay away while a majority works are still given up in the end, since nothing tells them from dead ones.
