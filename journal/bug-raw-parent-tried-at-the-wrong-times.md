# A raw parent passed `doctor`, and was refused in mid-run

**Found by** an independent test of the operator's tools, on real nodes. Both concern [the trial of a parent without scales](bug-parents-scales-lost.md).

| How it showed | Cause | Fix |
| --- | --- | --- |
| `doctor` passed, and every node then refused the parent | Its trial had a new model, without the parent or the plan's layout | It tries the planned model too, if the parent is there |
| A run that 0.10.0 had begun stalled after the upgrade | The stricter trial ran at every start, and a pinned plan cannot take its advice | A site that has a checkpoint, or salvages, does not try the parent again |

**Tests.** `tests/trainer/test_raw_parent.py`.

**Cost.** Such an upgraded run finishes as the earlier release would have, perhaps below its parent, which `verify` compares it with.
`doctor` cannot know that a site will run a loop, so it asks for a `build_optimizer` that suits raw units there too.
