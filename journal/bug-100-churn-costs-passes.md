# Bug 100: churn costs whole passes

**Found by** an independent sweep of `python -m simulator --whole --churn`. It is mended only in part.

**How it showed.** Three of 40 seeds made 59 to 79% of their passes.

**Cause.** In the two seeds that were traced, the model is one part, so its state takes 28 s to send, about as long as a planned visit. A holder that was silent for a few seconds counted as gone.
The owner then dropped the download, and fetched an older state from the start. A third of the visits only made up for lost steps, and time ran out.

**Fix.** A holder may be away for as long as its states take to send. A visit that adds no step no longer uses up the schedule.

| Passes made | 94000001, of 32 | 94000019, of 24 | 94000022, of 36 |
| --- | --- | --- | --- |
| Lost steps are made up | 21 | 16 | Not run |
| And the holder gets one transfer's time (chosen) | 27 | 22 | 26 |
| Twice that | 22 | 29 | 25 |

Each figure is one run, so the last two rows do not differ beyond chance.

**Cost.** A holder that has really died holds up its parts for that much longer, once.

**Still open.** The third seed makes 72%, since churn makes its visits three times as long as planned. Making more would miss the deadline.
A later trace had 32 visits of 55 s for 16, of which five were lost with their owners, and a seal 227 s before the deadline. Not counting the time of lost steps would make a full-size run hours late, so that was not tried.
On a budget of a few MB, repairs also take the passes' bytes. That was not worked on.

**Tests.** `test_a_holder_that_pauses_briefly_while_it_sends_a_large_state_loses_no_step`, and the expected failure `test_churn_leaves_a_short_run_most_of_its_whole_passes`.
