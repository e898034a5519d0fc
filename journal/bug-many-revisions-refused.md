# Exports that revise many readings were refused

**Found by** an independent test of [the fix for a few revisions](bug-revised-reading-refused.md). 3b4e7ea read them.

**How it showed.** Two exports of 1,000 readings overlapped in 100, and 30 of those were revised. With `time=` the read was refused.

**Cause.** Within a file, a quarter of the lone readings could clash if the copies had rare values. Across files only a hundredth could.

**Fix.** `data/repeats.py` allows the same share across files, if the copies there also change in step.

**Tests.** `test_one_turbines_exports_may_revise_thirty_readings`, `test_exports_may_revise_every_other_reading_of_their_overlap`.

**Tries that failed.** Letting each step of the copies explain three revisions, rare values or not. Of 2,500 seeded farms, 11 more went
from a refusal to a wrong count, one of them two turbines that agreed by chance.

**What cannot be known.** Two files that span the same times, and agree in only a part, are one turbine's revised export or two turbines
under the farm's one anemometer. The bytes are the same. They are refused, and `group` settles it
(`test_files_that_agree_in_part_all_along_could_be_one_turbines_or_two`). So are many revisions where most copies are those of a stop.
