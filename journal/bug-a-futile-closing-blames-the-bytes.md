# A closing that stopped for lack of gain said that bytes had run out

**Found by** `test_releases.py::test_a_run_stopped_in_aligning_averages_its_own_models_and_aligns_again`, which failed now and then on a crowded machine.

**How it showed.** The manifest said "sites ran out of bytes for it" after 218 of 289 passes. Each site still had bytes for over 60.

**Cause.** The passes had stopped gaining, which rightly ends a closing. At its last roll call, members still said how many of the planned passes they could not have paid for,
and any such lack was named as the reason. In the failing run one site of five relayed next to nothing, as one that counts as slow does. The other four paid a sixth more
for each pass, and so lacked a few of the 70 that nobody wanted.

**Fix.** A lack of bytes is no reason where the passes have stopped gaining. The empty round that ends such a closing is no longer held against the trainers either:
after eight passes or fewer, that gave "no trainer took part in much of turn 1".

**Test.** `test_turns.py::test_a_closing_that_stops_gaining_does_not_blame_the_bytes_for_passes_that_nobody_wants` fails without either change.

**Cost.** None. The model was right, and only the reason was wrong.
