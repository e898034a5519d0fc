# A farm whose turbines all stand still at times was refused

**Found by** an independent test of the fix for [equal readings](bug-equal-readings-thinned.md), which caused it. 3b4e7ea read it.

**How it showed.** With `time=`, a file of three turbines and no column for their names was refused if all read 0 at some times.

**Cause.** Equal readings were thinned as they came. When the whole source spoke against that, only a refusal was left.

**Fix.** `data/repeats.py` tells a farm's file: most of its times have several readings and cannot be doubled, no other time has more, and
the equal values come again and never change in step. It is then read again, and nothing within a file is thinned. Equal readings
that are kept are now always counted in a note.

**Tests.** `test_turbines_that_all_stand_still_and_have_no_names_are_read`, `test_readings_that_are_alike_by_chance_are_never_thinned`,
`test_a_farms_repeated_lines_do_not_pass_for_turbines_in_a_stop`, `test_equal_readings_that_are_kept_are_counted`.

**Cost.** The first read of such a source takes twice as long. Of 2,500 seeded farms, this and [the fix for revisions](bug-many-revisions-refused.md)
turned 193 refusals into right counts, and 3 into wrong ones. Those hold the very lines of a farm in a stop: two were a whole log twice over
with most readings revised, and one had a single repeated line. The note counts them.
