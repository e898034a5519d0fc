# With `steps`, the `Trainer`'s warm-up filled the run

**Found by** an independent test of adapters, on four real nodes. `max_steps=20000, warmup_steps=2000` in a run of 256 steps scored 64.7 for 88.1 without aligning.

**Cause.** The schedule was built for the run's steps, but its warm-up, and the phases of `warmup_stable_decay`, stayed in the Trainer's.

**Fix.** If those are longer than the run, or the warm-up takes over half of it, and the Trainer's own schedule is longer too, the schedule is built for its own length and follows the run's progress, as without `steps`.

**Tried and undone.** At first a quarter of the run was enough. An independent test gave three phases that added up to the run's steps, and left the epochs alone. The rate was 0 for 91% of the run: 52.4 for 91.3 (`test_the_trainers_phases_span_the_run_whatever_its_epochs_are`).

**Not chosen.** Doing so always. A user who sets `steps` may have written a warm-up for them and left the epochs alone, and would lose it, or stay in it.

**Test.** `test_a_warm_up_in_the_trainers_steps_does_not_fill_a_shorter_run`. A second independent test found that a warm-up given as a share was left out of the phases' length, so the decay never came. It now counts, which `test_a_warm_up_that_is_a_share_leaves_the_decay_in_the_run` shows.

**Cost:** a warm-up that was meant to take over half of `steps` shrinks, unless it is given as a share.
