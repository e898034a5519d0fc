# A parent without scales was scrambled or ruined

**Found by** an independent test of monthly use. Both are mended in 32568627, and tested in `tests/tasks/test_parent.py`.

| How it showed | Cause | Fix |
| --- | --- | --- |
| R² fell from 99 to 80 in the month after one with a frozen first layer | That layer had no scales in the manifest, which read as "they change nothing". The sites took the raw readings for a new unit | A model file names the layers that had scales, and hands on those that it had no use for. Any others are measured |
| Every fault's recall fell to 0 from a plain file in raw units, where `provision` could read no rows. Likewise if the model could not be traced | The layers trained in raw units. The trial compared that with the same weights on standardised rows, which is as bad | The trial compares it with a new model. `doctor` and the site refuse, and name the cause |

**Left.** The second is a refusal, and the run is still not possible without rows at planning or a suitable optimizer. Sites would have to agree on scales before their first step.
A loop is not refused, since its own rate may suit raw units.

## Only some sites refused

**Found by** an independent test of that fix. The trial went by the loss, which hardly rises when a rare fault is lost. So sites with few faults trained on, and waited for a quorum or ruined the parent.

**Fix.** A classifier's site also takes one step, and measures how far that moves the first layer's outputs, against their spread over the rows. Both optimizers below normalise their steps, so this follows from the units alone:
from no faults to 10% of the rows, it changed by about a fifth.

| Readings | The default optimizer's step | Two common faults' recall afterwards | Adam's step at 0.001 | Recall |
| --- | --- | --- | --- | --- |
| Standard | 0.01 | 99, 95 | 0.00 | 97, 99 |
| A mean of 5 spreads | 0.11 | 99, 99 | 0.05 | 96, 96 |
| Spreads of 1 and 40 | 0.26 | 74, 85 | 0.11 | 95, 95 |
| A mean of 15 spreads | 0.34 | 0, 66 | 0.14 | 97, 96 |
| Like a turbine's | 12 | 0, 0 | 3.8 | 92, 93; rare ones 0 |

It refuses above 0.25, or above 3 with the task's own optimizer, which the user has chosen for these units.

**Test:** `test_all_sites_refuse_alike_however_few_faults_they_have`. **Cost:** some runs that would have lost only a few points are refused.

**Left.** Sites near the limit can still differ. A model with BatchNorm has only the first trial.

## A GroupNorm does not take out a jolt

It had been exempt too. These are a fault's recall after 256 steps of the default optimizer, with the norm after the first layer, on one or two seeds.

| The readings' mean, in spreads | BatchNorm: the step | Recall | GroupNorm: the step | Recall |
| --- | --- | --- | --- | --- |
| 0 | 0.02 | 72 | 0.02 | 76 |
| 5 | 0.08 | 72 | 0.25 | 79 |
| 15 | 0.22 | 72 | 0.74 | 66 |
| 30 | 0.37 | 71 to 73 | 1.5 | 0 to 26 |
| 400 | 4.9 | 76 to 77 | 19 | 0 |

So with a GroupNorm and the default optimizer, a step over 0.5 is refused (the cases `Grouped` of that test). A BatchNorm deeper in the model, and a task's own optimizer, were not measured.

An independent test found that this refused a sound convolution whose GroupNorm has one channel in each group, which does take the step out. That is exempt again (`test_a_norm_of_each_channel_takes_out_a_jolt`).
