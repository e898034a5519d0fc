# Tests started their run's clock before the sites could be ready

**Found by** runs of the tests on busy cores, with half of all syncs delayed by 0.1 to 0.2 s.

**How it showed.** Three tests of `tests/trainer` failed now and then.

- In `test_visiting.py` the site with its own loop took no step, and was excluded.
- In `test_troubled_fleet.py` the first report with a loss came at step 102, when the loss had stopped falling: 0.018, and 0.048 at the end.
- In `test_aligning.py` no site had a checkpoint at the cutoff, so none began to align. That was on starved cores.

**Cause.** `running_fleet` put the start 2 s ahead, and only then wrote and synced every key. The sites were ready 5 to 10 s into a training time of as little as 8 s.
A site that is so late fetches its peers' model before it takes a step. The sites did what they should. None of these tests is about a late start of that kind.

**Fix.** The start is 15 s after the keys are synced, as `skerry local` counts it. The training times, steps, faults and assertions are as they were.
With the same delays and load, all tests that use it pass, and the first reported loss is 1.0, at step 46.

It is still a time, since a plan fixes its start before any site runs. Ending the training by an order would change the steps that sites take.

**Cost.** 13 s of waiting in each of 12 fleets, and no processor time.

**Tests that still need a share of the processor.** Each holds a run to its planned time, so none was changed. These showed with about three busy processes on each core:

| Test | There | With less load |
| --- | --- | --- |
| `test_lightning_trains_and_anneals_by_epochs_and_resumes_after_a_kill` | Failed: the killed loop took 24 s to start, and had 18 | Its imports take 7 s of processor time |
| `test_wrong_targets.py`, with a loop and whole passes | Failed: 16 passes, and an R² of 96.9 for 97 | 40 passes, and 99.7 |
| `test_whole_passes.py` | Failed once: 40 passes, and a gain of 13 points for 15 | 75 passes or more gain 37 to 44 |
| `test_weather.py`, with aligning | The majority finished 0.5 s before the partition healed | 26 s before, with slow syncs |
