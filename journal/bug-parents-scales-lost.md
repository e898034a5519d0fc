# A parent without scales was scrambled or ruined

**Found by** an independent test of monthly use. Both are mended in 32568627, and tested in `tests/tasks/test_parent.py`.

| How it showed | Cause | Fix |
| --- | --- | --- |
| R² fell from 99 to 80 in the month after one with a frozen first layer | That layer had no scales in the manifest, which read as "they change nothing". The sites took the raw readings for a new unit | A model file names the layers that had scales, and hands on those that it had no use for. Any others are measured |
| Every fault's recall fell to 0 from a plain file in raw units, where `provision` could read no rows. Likewise if the model could not be traced | The layers trained in raw units. The trial compared that with the same weights on standardised rows, which is as bad | The trial compares it with a new model. `doctor` and the site refuse, and name the cause |

**Left.** The second is a refusal, and the run is still not possible without rows at planning or a suitable optimizer. Sites would have to agree on scales before their first step.
A loop is not refused, since its own rate may suit raw units. The trial goes by the loss, so it can miss the ruin of very rare faults.
With such faults only some sites may refuse, and the others then wait for a quorum, as an independent test showed.
