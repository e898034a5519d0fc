# Weights that no site trains ship unmoved

**Problem.** Two tests showed values that centralized training never moves, and that a fleet did. The passes trained a layer that required gradients but was in no optimizer.
An embedding's `padding_idx` row shipped with values of up to 0.04, from the errors of sketches and of rounding.

| Option | Outcome |
| --- | --- |
| Freeze in the plan what the task's optimizer does not hold | Not built. The plan never sees an own loop's optimizer, and the layouts of stored plans would no longer match |
| Each site holds what its own optimizers lack | Not built. Sites can differ, a loop can add a group later, a rate of 0 would be missed, and a tied output layer does train the padding row |
| The passes hold what the average left at its initial values | Not enough alone. With four sites, gossip's errors moved an untrained bias by 8e-6, and by 2e-3 with sites that were down or wiped. A tolerance would be a guess |
| The same, and gossip moves nothing that no site has moved | Chosen. Both tests move by exactly 0 |

A greeting has a bit for each tensor and padding row that still has its initial values, at the site and at every site that it has heard of. One site's step wakes it for all.
Once all have woken, as in most models after one step, the field is left off. Nothing is stored, since the weights show it again after a restart.

Sending it empty cost two bytes a greeting, and that alone changed the course of a run on a small budget. A fleet of 12 went from 76.4 to 77.0 in its average, and from 84.6 to 84.0 at its end.
Without those bytes, both scores are as before to the last digit.

The passes keep their layout, so a stored hand-over still fits. Members send no gradient for a resting tensor, and put its values back whenever they load the shared weights.
A resting layer still takes its share of the bytes, which a frozen one does not.

**What it does not cover.** Single values that a hook keeps without a gradient need `project`: a bit for each value would cost more than a round of gossip.
Weight decay is training, so it wakes a padding row that is not zero. Scales are still folded into a randomly initialised first or last layer.

## A head that began at zero

One step under such a head moves only the head, so the passes held the rest: 66.7 for 97.8 on four real nodes with Adam and `steps = 1`. An independent test found it.
Not having moved was taken for not being trained. A step that is too small for float32 looks the same.

Each site now records what its optimizers did. A tensor is trained if one stepped it, at a rate above 0, with a gradient that was not zero, or in an update that opened a weight of all zeros.
Those that still have their first values go with the contribution into the manifest, as `unmoved`, so all sites free the same ones. In most runs there are none, which costs a byte a record.

Asking each site's own optimizer in the passes was not built: sites would hold different weights. Nor was counting steps, since a warm-up or added batches make any number of them one update.
The learning simulator [followed later](bug-forecast-held-layers.md).

**Tests.** `test_the_passes_train_the_layers_under_a_head_that_began_at_zero`, and `tests/rehearsal/test_zero_head.py` on real nodes.
