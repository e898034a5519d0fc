# A BatchNorm that one site had frozen broke the passes

**Found by** an independent test of loops and adapters, on four real nodes. Under Lightning's `freeze(body, train_bn=False)`, one large site never came to the epoch that thaws it. No pass was made: 29.6 for 93.1.
A site that was killed at the average froze it again, and crashed 20 times: 84.2 for 93.2, and `verify` passed.

**Cause.** Which layers' statistics a pass carries went by each process's own `track_running_stats`, and in whole passes by its `requires_grad` too. So sites disagreed on a message's shape.

**Fix.** A layer takes part if it has statistics. In whole passes it counts as frozen only if no site has trained it, which all read from the average. Checkpoints hold `track_running_stats` with the frozen weights.

**Not chosen.** Going by the plan alone in whole passes would change the blocks of a stopped run in which every loop keeps a BatchNorm frozen.

**Left.** Sites can still disagree in whole passes if no site has trained the layer, and only some have thawed it.

**Tests.** The last two of `tests/trainer/test_frozen.py`. **Cost:** none.
