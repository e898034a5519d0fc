# Rows that recur exactly are withheld with all their copies

**Open. Found by** an independent test of clients, on 105ad6b. Each site had 150 alarm patterns, about 33 times each, and tomorrow's rows have the same ones. 8% never trained, so the model scored 93.2 where 100 is right.

**Cause.** A row with up to 64 copies is withheld with all of them, so that rare rows which a user has repeated cannot flatter a correction.

**Tried.** Taking a row with over 8 copies for a state that recurs. Rows that were repeated nine times then both trained and judged, which is how a seal comes to ship a loss.
The training rows are alike in both cases, so no bound tells them apart.

**Test.** `test_every_alarm_pattern_that_recurs_trains`, which is expected to fail.
