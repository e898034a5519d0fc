# Moving to another run overwrote a model, and could not be repeated or undone

**Found by** independent tests of the operator's manual, the core and the system's faults, at edf8ae2.

**How it showed.** After a restore, February's model replaced January's in `earlier/`, and the node then failed at every start. So did a
node whose first start of a run met a full disk or a kill. One start with last month's bundle shut a site out of the present run.

**Cause.** The move renamed files without looking at the target, took one record's word for all of them, and knew a run's age only by
whether it had a folder in `earlier/`.

**Fix.** In `fleet/succession.py`, no rename replaces anything: a second copy of a run goes to `earlier/NAME~2/`. Each record speaks for
its own part of the folder, and a model for itself, by its manifest. A run's own bundle brings its files back from `earlier/`. The record
holds the run's dates, and a bundle that was both provisioned and started before a run that has begun is refused, unless its own run is here,
unfinished and within its time. A wrong clock can thus refuse a bundle, or let one in, but the right one undoes that. A trainer that starts
after the next bundle was copied in no longer writes that run's initial weights over the present ones.

**Tried.** The start alone does not order runs: one that replaces a mistake may start before it.

**Test.** `tests/ops/test_succession.py`, which kills a move at each rename and sync, in both directions.

**Cost.** `earlier/NAME~2/` keeps its state until the next run, and its log and models for good.
