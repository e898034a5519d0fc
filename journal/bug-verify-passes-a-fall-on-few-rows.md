# `verify` passed a fault that had lost 10 points

**Found by** [the table of months](table-of-months.md), in `classes/loop/spoiled`. It is open.

**How it showed.** The fault's recall on fresh rows fell from 98.8 to 88.7. The scorecard had 85.7 against the parent's 100, on 112 rows, and `verify` passed.

**Cause.** A fall must exceed 5 points by 2.7 standard errors among three classes, and this one did by 2.6. The error is taken at the fall that was seen, where it is larger than at the bound.

**No fix has been tried.** Taken at the bound, the error would put this fall 4.5 out. But faults come in spells, whose rows are lost together, so that could fail sound models. It needs measuring on rows in spells.

**Test:** `test_a_fault_that_loses_16_of_its_112_rows_is_a_setback`, which is expected to fail.
