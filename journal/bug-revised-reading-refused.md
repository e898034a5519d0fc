# One turbine's log was refused for a revised reading

**Found by** an independent test of 520663b, which caused it. No release had it.

**How it showed.** With `time=` and no `group=`, exports that overlapped and differed in one reading were refused as
unclear. So was a log whose clock was put back at the end of a stop.

**Cause.** Differing readings were measured against the overlap alone, and none was allowed if most copies were a stop's.

**Fix.** `data/repeats.py` weighs them against what speaks for one series: a hundredth of the readings that have a time
to themselves, and a quarter of the copies that run through changing values. The refusal names `group="<folder>"` for
one turbine.

**Tests.** `test_one_turbines_exports_may_revise_a_few_readings` and the two after it.

**Tries that failed.** Counting every change of value thinned two turbines with a rare alarm in 1 of 2,500 seeded farms.
So three values in a row must differ. One name in a turbine column is no proof: `unit` may say `kW`, and `station` a farm.

**Cost.** An unnamed second turbine that differs from the first in so few readings passes for a revised export.

**What it left.** See [many revised readings](bug-many-revisions-refused.md).
