# Unnamed turbines that stand still while their files overlap count once

**Found by** the seeded tests of `read_rows`.

**How it shows.** With `time` and no column for the turbine, two turbines' files overlap only while both read 0. The overlap counts once.

**Cause.** The files are, byte for byte, two exports of one turbine that overlap during a stop. No count is right for both.

**A try that failed.** Refusing files that agree at three or more times and never change together mended the case. It also failed 19 of the 200 seeded farms that the tests must read, and one turbine's revised exports that overlap in a stop.

**Still open.** `test_unnamed_turbines_that_stand_still_while_their_files_overlap_both_count` is expected to fail. `group="<file>"` settles it.

**Since.** Such files [are refused, with the argument that settles them](ambiguous-files.md).
