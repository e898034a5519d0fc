# Bug 11: aligning ended below `align = false`

**Found by** the accuracy benchmark, with and without aligning.

**How it showed.** The default lost up to 9 points: on `turbine` with 6 sites and one death, and on `vibration` and `alarms`.

**Cause.** No trace of those runs is recorded. The fleet then had no exact average to fall back on: see [the order of the merge](merge-order.md).

**Fix.** The average is committed first, and a correction ships only if its bytes [prove a gain](proving-a-gain.md) over it.
[Simulated](proving-a-gain.md#small-fleets-against-the-other-ways) on those three tasks and two seeds, no run then ended over 0.4 point below `align = false`.

**Cost.** A small fleet gives up gains that its few rows cannot show. And a kept average has had less than half of the gossip that `align = false` buys, which on `vibration` is worth 1.8 points.

**Test.** `test_a_fleet_whose_average_is_better_than_what_turns_make_of_it_closes`. No test compares a run with `align = false`, and no later run of the first case, seed 203, is recorded.

**What remains.** [Few rows can favour a loss](bug-few-rows-favour-a-loss.md) by chance.
