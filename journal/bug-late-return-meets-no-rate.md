# Sites that returned late met a rate near zero

**Found by** the tests of [holding the passes](holding-the-passes.md). Mended in part, in 9dd2b8e4.

**How it showed.** Two sites of eight, with classes of their own, stayed away for longer than the wait. With a quarter of the passes left for them, the model was 12 points below its twin.

**Cause.** We had blamed the number of passes. Most of it was the rate, which falls to nothing over the schedule.

**Fix.** The course records from what progress each share of the classes has been away. When they are back, the progress goes back there, but no further than lets the rest run six times as fast.
The steering keeps the furthest progress for all but the rate, so no late retreat to the average can follow. Over half of the weight is now awaited until the deadline, since the seal would wait that long anyway.

The sites leave at 10% of the schedule. One simulated run each, and the twin has 97.9:

| Back at | Before | At most 3 times as fast | 6 (chosen) | 20 |
| --- | --- | --- | --- | --- |
| 50% | 97.0 | | 97.7 | |
| 75% | 85.5 | | 97.1 | |
| 75%, another seed | 89.1 | | 98.1 | |
| 85% | 75.1 | 86.9 | 95.9 | 96.2 |
| 95% | 75.1 | | 75.1 | 75.0 |

**A reserve lost.** We kept half of the remaining passes unspent while the sites were away, and let them return at a fixed time, with no wait. With a return after half of the planned visits, that scored 74.4 for 97.0, and after three quarters 74.4 for 91.4: the run had ended before they came.
That is general. A fleet with a reserve that does not wait ends at the moment when one without still has those very passes left. One that waits is a longer hold. A reserve would pass the test, whose sites return by the progress, and help no site that returns by the clock.
So a fleet that must end without dead sites has a last moment for a return, whatever it does. Only a wait without end avoids that, and then any such death needs the operator.

**Sketched passes** gain less from the same change, so they lack it. Two sites of five that are back at 50, 75 and 90% gave 85.1, 84.1 and 78.0, for 85.3, 83.5 and 69.2. The twin has 85.4.

**Tests.** `test_sites_that_return_after_the_wait_with_a_quarter_of_the_passes_left_cost_under_two_points` and `test_most_of_the_weight_is_awaited_until_the_deadline`.

**Cost.** The progress in `status` can go back. A run in which most of the weight dies ends late by its remaining passes.

## Twelve times as fast, for six

The test of sites that return for the last 5% of the passes had a margin of 0.2 points, and failed on another processor. With so few passes left, the schedule went back only to 70%, where the rate is a third.

| The sites are away | Seed | 6 | **12** |
| --- | --- | --- | --- |
| From 50% to 95% | 1, the test's | 95.8 | 96.8 |
| | 2, 3 and 4 | 97.0, 96.2, 97.3 | 97.6, 97.2, 97.9 |
| From 10% to 90% | 4 | 93.7 | 96.2 |
| From 70% to 98% | 4 | 97.8 | 97.8 |

Less momentum after the return gained 0.1 on seeds 1 to 3. A lower floor for the absent classes' share gained nothing.
