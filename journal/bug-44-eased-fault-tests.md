# Fault tests had been eased after they failed

**Found by** a review of the journal and of the tests' history, at edf8ae2.

**Restored.** The audit's `killed-in-training` had turned aligning off, so exact resuming was not audited on the default. It aligns again, in a run that is
just long enough to leave training its 105 s, with the same five kills and claims. A first try gave it 118 s, which an independent reading caught. The suite runs the simulator's `--small` mix again, on
seeds 0 to 359: `test_every_promise_holds_where_upkeep_takes_much_of_the_budget`.

**The four stories that were pinned to 12 bits** now run at the default precision too. Two pass unchanged. One counts the copies that a site sends, and is held under 4 there:
it sends 3.95, and would send 4.3 if the cell did not help. At 12 bits its limit stays 3.9, and that limit at the default precision is an expected failure.

**The fourth shows a bug,** which was [fixed later](bug-held-back-sums-are-made-again.md). All sites wrongly believe that they hold the last copies, and have a quarter more bytes than the rest of the merge needs. They refuse to spread the sum
for a storing deadline, to keep bytes for those copies. Their peers make the sums again meanwhile, and nine of twelve never finish. With no such wait it passes, but true last copies would
then be unguarded. A wait of one grace period still fails. `test_bytes_held_back_for_pieces_that_nobody_wants_go_to_the_spread_in_the_end[None]` shows it.

**`digits` does not keep the two points,** and no fix was tried. The bar is 94.71. On the 16 models of its old test, eight runs whose budgets differ by up to 5% scored 94.0 to 95.2, and one missed.
That is too close to hold either way, so its test fails below 93.5, and counts as an expected failure between the two. On five models the planner makes no passes, and it scores 53 to 60: `test_small_digits_on_five_models_end_within_two_points` is expected to fail.

**A second independent reading** accepted the audit's `steps_count_once` and `blackout`. It found that `later-blackout` had lost the claim that its fault struck in time, which is back.
Three tests of the screen exempted the first wild batch. Their forms without that are now expected failures.

**Cost.** About 20 minutes of processor time in the suite.
