# A quantised model's ranges clipped what the passes had learned

**Found by** an independent test of models, as a lead: 51 for 81 once the observers were off.

**How it showed.** On five real nodes with 8 steps, the passes took the withheld loss from 2.48 to 0.56. The shipped file scored 13.1, for 83.5 in plain training, with status 0. With 256 steps nothing showed.

**Cause.** An observer follows its site's batches in eval mode too, so the passes learned under ranges that grew. The correction moved only weights, and the file kept the average's range: ±0.02 for the logits.

| Option | Outcome |
| --- | --- |
| Hold the average's ranges in the passes | Not built. Their losses would be true, but the logits would stay within ±0.02 |
| Ship the ranges of the site that writes the correction | Not built. One that has just restarted holds the average's, so a fault would cost the model |
| Find the weights' ranges anew at each load, and pool those of the activations | Chosen. 83.4 with sketched passes, and 83.5 with whole ones on eight nodes and raw readings |

Whole passes treat the bounds as BatchNorm's means. Sketched ones send them in the passes that carry no losses.
A batch's extreme can be a reading, so a member says only how far off a bound is, in sixteenths of the range.
At first a correction moved no integer, so the file kept the average's zero points, which clipped an activation that had taken a new sign: the outputs' error in the test was 0.97.
A plan now lists the activations' `zero_points`, and a correction moves those too. That error is under 0.1. Earlier plans list none, so their chunks stay as they were.

**Test.** `tests/learning/test_quantizers.py`.

**Cost.** Up to 8 bytes a pass for each quantised activation. The plan records `has_quantizers`, so that a run of 0.10.0 keeps its blocks, and the bug.

**What stays.** In very few whole passes the ranges lag: the test's model ends at a loss of 0.47 to 0.53 on 8 models, for 0.04 in floats, and at 0.02 on 10, for 0.007. Histogram observers and other libraries' quantisers are not moved.
