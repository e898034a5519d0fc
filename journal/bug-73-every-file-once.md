# Files and rows were missed, or counted twice

**Found by** independent tests of reading files and of the clients, at edf8ae2.

**How it showed.** Zips lost members of one name, and each counted as a turbine's folder. A damaged stream ended an
`.xz` or `.bz2` log in silence. `fault.npy` was taken for its own labels. A pattern passed over unreadable folders, and
took brackets in the working folder for its own. Overlapping exports gave a site 68% of the weight.

**Cause.** Lenient libraries (`extractall`, `lzma.open`, `glob`) were trusted to be whole. Repeats were found only
between neighbours from different files, so joined exports, and turbines without `group`, still counted twice.

**Fix.** Members of one name are refused, and an archive is no folder. Compressed streams are read to the last byte.
Patterns are walked by code that raises, and a name that exists is no pattern. Among the readings of one time, an equal
one is a copy if another file holds as many, or if its file holds all of that time's readings as many times over.

**Tests.** `tests/data/test_files.py`.

**Not chosen.** Keeping one of all equal readings of a time. With dates for times and a few categories for features,
that would flatten the classes' shares (`test_equal_readings_of_one_date_are_no_copies`).

**What a second independent test found.** Three turbines that all read 0 in a stop were taken for copies. A
time now keeps as many readings as times usually have (`test_turbines_that_all_stand_still_are_no_copies`).
The first remedy thinned only times with a multiple of that count, which let a doubled export of events through. It now
applies only where all of a time's readings are equal.
Both rules are gone: see [equal readings](bug-equal-readings-thinned.md).
