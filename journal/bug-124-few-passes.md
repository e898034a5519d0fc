# Bug 124: a slow fleet half learned a new class

**Found by** CI, where `test_the_final_model_knows_both[loop]` had a recall of 87 for 90 on a busy machine.

**Cause.** The run plans 114 whole passes, and a slow fleet makes as few as half. From a parent they went at a third of the rate, which was tuned for 300 passes or more.
Each step has a fixed length, so fewer steps went less far. On eight real nodes and three shared cores the new class's recall followed their number:

| Passes | 110 | 96 | 75 | 65 |
| --- | --- | --- | --- | --- |
| Recall | 99.1 | 98.9 | 95.2 | 93.8 |

**Fix.** Under 300 passes, that share grows by the root of how many times fewer they are, up to the full rate. It follows the passes that are really left, so it rises when time cuts them.
The test is unchanged. The learning simulator shows the fault without a clock, on the test's task and parent, in one run each:

| Passes | Accuracy before | After |
| --- | --- | --- |
| 57, the fewest that the test can get | 96.6 | 99.2 |
| 40 | 89.8 | 99.4 |

A fifth of those rows are of the new class, so 96.6 is a recall of about 85.

**Test:** `test_half_of_a_few_passes_still_go_as_far_as_all_would_at_a_third_of_the_rate`.

**Cost.** Nothing changes from 300 passes on, which is where `turns = "auto"` begins. Below that, a month with nothing new takes bolder steps, which was not measured.
Making more passes in spite of the deadline was not tried: it would break another promise, and few bytes give few passes too.
