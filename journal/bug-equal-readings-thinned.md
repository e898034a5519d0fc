# Readings that were alike by chance were taken for copies

**Found by** an independent test of reading files, at 3b4e7ea.

**How it showed.** With `time=` and no `group=`, 3,000 readings gave 2,625 rows if four and two turbines read alike
(since 9548e9e), 1,049 if twelve turbines' alarms were mostly 0, and 4,499 from a doubled export with turbines out.

**Cause.** Each time was judged by itself, from how often its values were there and a quantile of its neighbours'.
One time cannot show whether equal readings are copies.

**Fix.** `data/repeats.py`. The quantile is gone. A column that is called after turbines tells a file's lines apart,
which settles all three cases. Otherwise the source is judged as a whole, and refused with `group=` as the remedy if
readings were thinned although differing ones share times too and equality shows up by chance. That also covers a file
for each turbine, whose stops were taken for overlapping exports.

**Tests.** `tests/data/test_repeats.py`, with a seeded test over farms, stops, outages, overlaps and orders.

**Tries that failed.** Allowing a quarter of the times to clash, as a clock that is put back needs, still thinned two
turbines that mostly stand still, in 17 of 4,000 seeds. No clash is allowed now if most copies are common values.
Names are not compared across files, since two exports may spell or number them differently.

**Cost.** Several turbines that stop, in a file that does not name them, are refused until `group=` is given or `time=`
is dropped. So are events that often coincide on one date. [A later fix](bug-farm-in-a-stop-refused.md) reads most such farms.
