# Three printed remedies raised, or asked for what was there

**Found by** independent tests that pasted what skerry printed.

**How it showed.**

- The wrapper raised for a model that is called with keywords.
- A loop that stated its task's own quantile loss was told to define that loss in the task.
- Under Lightning, `StepLR` with `max_epochs=14` stopped every small site in mid-run, with an argument that `fit` could not take.

**Cause.** The first two are those of [the printed line](bug-160-printed-line-ruined-models.md) and of
[the scaled loss](bug-159-loss-scaled-as-a-square.md). In the third, a schedule without an end was stepped once for each of the
site's 410 epochs, although Lightning would have stopped at 14.

**Fix.** Such a schedule keeps its pace only up to the trainer's limit, and is stretched over a longer run. A generous limit
still changes nothing. The refusal names `schedule_length`, and `fit` takes `schedule` too.

**Cost.** A program whose low limit was only a placeholder now decays less. It can state `schedule_length`.

**What is left.** A rate that dies early for another reason is still refused in mid-run, and not before it.

**Test.** `test_it_is_stretched_over_a_run_that_is_longer_than_the_limit` in `tests/frameworks/test_lengths.py`, and the keywords
and the loops' constants in `tests/tasks/test_exact_scaling.py`.
