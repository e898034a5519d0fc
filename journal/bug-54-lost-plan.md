# One `provision` could lose a live run's plan

**Found by** an independent test that followed the operator's manual for two months, at edf8ae2.

**How it showed.** An overdue run was given more time. Every node refused the new plan and asked for an undo, and the undo was refused
since the deadline had passed. An upgrade step that changed nothing (`align = false` for a run that did not align) did the same, and so
did mending one `data` cell of a run with `init_from`.

**Cause.** The authority kept one record for each name, and `provision` overwrote it before it warned. The initial digest came from
tracing the model anew, on whatever rows could be read that day.

**Fix.** `ops/pinning.py`. Every plan is kept, and the fleet file is compared with each. The model is compared as a site compares it:
against the recorded layout, with no rows. A setting that says what the plan does anyway is no difference, nor are the planner's own
constants. Once the start has passed, any other difference is refused by its key before anything is written. An authority that lacks
the run takes the plan from the observer's bundle, and each site keeps a copy in `state/`.

A translated plan also forgot `standardize = false`, so that an upgraded site could refuse its model in mid-run, with remedies that both
change the plan. Such a plan now skips that trial, as its own release did.

A later test found that a model which was mended before the start, so that it could be traced, kept its untraced plan, as it did at edf8ae2.
Before the start, an edited task is now traced anew.

It also found that `salvage` could not be undone, which it now can, and that a fleet file which is set back to an earlier draft after the start is
not refused: see [a stale draft](bug-stale-draft-passes-for-an-undo.md).

**Test.** `tests/ops/test_pinning.py`, which also takes the upgrade steps in the stored runs of 0.2.1 and 0.3.0.

The finds' scripts expected `provision` to take the edit, so a copy of one was changed to allow its refusal.

**Cost.** A trial run whose start has passed needs a new name for any change, even if no node was ever started. Of a plan that is taken
from a bundle, only the roster, the times, the link, the steps and the model can be compared with the fleet file.
