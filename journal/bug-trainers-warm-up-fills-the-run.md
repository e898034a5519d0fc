# With `steps`, the `Trainer`'s warm-up filled the run

**Found by** an independent test of adapters, on four real nodes. `max_steps=20000, warmup_steps=2000` in a run of 256 steps scored 64.7 for 88.1 without aligning.

**Cause.** The schedule was built for the run's steps, but its warm-up, and the phases of `warmup_stable_decay`, stayed in the Trainer's.

**Fix.** If those take over a quarter of a run that is shorter than the Trainer's own, the schedule is built for its own length and follows the run's progress, as without `steps`.

**Not chosen.** Doing so always. A user who sets `steps` may have written a warm-up for them and left the epochs alone, and would lose it, or stay in it.

**Test.** `test_a_warm_up_in_the_trainers_steps_does_not_fill_a_shorter_run`. **Cost:** a warm-up that was meant to take over a quarter of `steps` shrinks, unless it is given as a share.
