# Bug 144: a cell that was dark made the last passes alone

**Who found it.** A tester of 0.14.0, on twelve real nodes. The split was a lead from reading the code, and the simulator then showed it.

**How it showed.** One cell of three was dark for a third of the whole passes. It came back with all of its bytes, and made the last 17 to 22 of 113 passes by itself. That undid the classes of the eight sites that never had a fault: 61 to 94 on fresh rows, for the twin's 98.4. At 94, `verify` passed.

**Cause.** The schedule was spread over the sum of what all cells could pay for. Each cell visited in every lap until it was dry, so whichever cells were richest had the end to themselves. The same held the other way round: a poor cell ran dry early, and the others then trained without it.

**Fix.** Bytes count only up to the turn at which a majority of the cells could no longer pay (`_turns` in `merge/align/visits/course.py`). Richer cells keep the rest. A poorer cell sits out some of its turns, evenly, and keeps one visit for the last two laps (`sits_out`). A cell that is dark or has no trainers is not taken for dry, so no passing fault brings the end forward.

| Option | Why not |
| --- | --- |
| End when the poorest cell is dry | One cell that has lost its bytes to restarts would end the passes of 600 sites |
| Let the returning cell visit more often, so that all run dry together | It keeps every pass. But a cell that returns with 27 visits, when the others have 2, would still make seven steps in a row. And the last passes would weigh its rows above the others'. This was reasoned, not measured |
| Cap each cell at the median's visits plus one | It does not know where the ring stands. Several rich cells then always have one more visit, and never end |
| Take a cell for dry as soon as it has paid for its last visit | This was the first attempt. The end then moved round the ring ahead of the rich cells, and 7 of the property test's 60 seeds had up to 26 laps of a minority. A cell is now dry only once it has missed a turn |

**The split.** Before it skips a cell, the ring asks whether most cells can work. It counted a cell if any one member answered, and a split leaves members of a cell on both sides. With five cells, the side that could call only the first and the third made 34 steps of its own, once the deadline had ended the wait. It now counts only cells that have their quorum on its side.

Sketched passes do not have this fault, since their last turn is one of all cells.

**Cost.** A dark cell's visits are no longer made up. In the case above the run now makes 90 passes and scores 98.5, where its calm twin makes 98 and scores 98.3. The same 64 fresh seeds of whole passes, with random faults, faults that heal and churn, passed before and after. `Course` has two more fields, which a stored baton may lack.

One older test demanded the bug: that a dark cell makes all of its visits later. It now demands that the others lose none, and that the dark cell's bytes stay unspent. The expected failure `test_an_owner_in_the_last_visit_keeps_the_bytes_for_a_latecomer` began to pass, only because the last visit has moved. Its bug shows in about half of all timings, so it now tries eight.

**Tests.** `tests/merge/test_ending_together.py` is a seeded property of the rule. `tests/simulator/test_stepping_alone.py` has the dark cell and the split.
