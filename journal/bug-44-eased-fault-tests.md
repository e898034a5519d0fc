# Fault tests had been eased after they failed

**Found by** a review of the journal and of the tests' history, at edf8ae2.

**Restored.** The audit's `killed-in-training` had turned aligning off, so exact resuming was not audited on the default. It aligns again, in a run that is
just long enough to leave training its 105 s, with the same five kills and claims. A first try gave it 118 s, which an independent reading caught. The suite runs the simulator's `--small` mix again, on
seeds 300 to 359: `test_every_promise_holds_where_upkeep_takes_much_of_the_budget`.

**Not restored.** Four stories stay at about 12 bits, the precision that they were written for: [the audit's journal](audit.md) says why they show nothing at
the default. The test of the two points has not gone back to `digits`. `test_a_loop_with_adamw_on_five_models_ends_within_two_points` shows a miss, as an expected failure.

**Cost.** About 4 minutes of processor time in the suite.
