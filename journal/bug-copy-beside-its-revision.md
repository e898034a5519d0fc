# A reading that a file held twice beside its revision counted twice

**Found by** the seeded tests of `read_rows`.

**How it showed.** With `time`, three exports were joined in one file, and one ended with a provisional reading. The final one counted twice, with a note.

**Cause.** A time was thinned only if all its readings were there as many times over. Two equal readings and a third also read like three turbines.

**Fix.** `data/repeats.py` follows the stretches in which a file repeats one series. Equal readings count once at the times that directly follow in such a stretch. Each site's copy is made again.

**Test.** `test_a_reading_that_a_file_holds_twice_beside_its_revision_counts_once`. `test_equal_readings_that_are_kept_are_counted` had this bug as its case, and now has a farm.

**Cost.** Of 800 seeded logs with provisional readings, 477 went from a wrong count to the right one, and none stayed wrong. Of 400 farms with overlapping exports, no names, and turbines that rarely report, 2 went from right to wrong.
400 logs of events, and 4,500 fresh seeds of the two property tests, gave what they gave before.

**A try that failed.** A second read that thinned every value that no other time shares mended only 78 of the logs, and spoilt 9 of the farms.

**Still open.** If the reading before it is not repeated, nothing speaks for a copy: `test_a_copy_beside_its_revision_counts_once_though_the_reading_before_it_has_none`.

**Since.** Such files [are refused, with the argument that settles them](ambiguous-files.md).
