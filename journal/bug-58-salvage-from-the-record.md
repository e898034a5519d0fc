# A salvage was planned from today's files

**Found by** an independent test of `salvage`, at edf8ae2.

**How it showed.** With `standardize = false` set for the next run, the salvaged average scored 7 to 30 where it should score 96. One bad
row, written after the cutoff, ended a node that had a sound checkpoint. A salvage of a salvage excluded every site. Finished sites left
before latecomers were told. `--budget` never lowered the precision. By the code, `provision` during a salvage put the stuck run's
bundles back, and `--without` changed the `site.index` of later sites, and with it their rows. A second test showed that: the seal judged
on rows that had trained.

**Cause.** The record held only the plan, and the rest came from the fleet file, the task and the data as they were that day.

**Fix.** The record keeps the task's files, the `data` cells, the parent's digest and what a run salvages. `ops/salvage.py` plans from
that, follows a salvage back to the run that trained, and takes only addresses from the roster. A site keeps its place in the stuck run.
Its daemon takes the initial weights from the stuck run's state, and no fault of the task ends it. `provision` refuses the stuck run
where its salvage lies, and mends the salvage under that one's name. A record of an earlier release has only the plan, so the fleet file
must then still match it.

That place first went into the site's scores too, so that they named another site, or crashed the daemon. Running the second test's
case again showed it. Scores now go by the salvage's own plan.

A third test found that the default budget, the stuck run's less its gossip, lost aligning in silence (87.2 for 90.1) or was refused, for about a tenth of
random fleets each. The salvage now takes the whole budget where the smaller one does not do, and says if it cannot align. That test also found that
the fix had left no way to mend a salvage that 0.3.0 began, whose record does not say what it salvages. The observer's bundle does.

**Test.** `tests/ops/test_salvage.py`.

**Cost.** `authority/` holds a copy of each run's task, up to 20 MB.
