# A mended schedule forgot a plateau's cuts, or was ignored

**Found by** an independent test of [the replay](bug-120-mended-schedules-and-callbacks.md).

| How it showed | Cause | Fix |
| --- | --- | --- |
| The rate rose tenfold beside `ReduceLROnPlateau` | The replay began from the first rate | The old schedule is replayed too, and the saved rate keeps its ratio to that |
| The mend was ignored beside an added group | That has no first rate | It keeps its ratio to the first group |
| It was ignored in a checkpoint of 0.9.0 | That records no shapes | They follow from the states that it does record |

**Tests.** The last three of `tests/trainer/test_mending.py`.

**Cost.** One optional key in a checkpoint.

**What stays.** Another kind of scheduler starts without the cuts. 0.9.0 recorded no `max_lr` of a cycle that was built after `join`, and a mended peak is still ignored in its checkpoints.
