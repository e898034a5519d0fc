# A turbine called SUM03 was a total, and `T01 Total` was a row

**Found by** an independent test of 520663b. That caused the first, and 3b4e7ea has the second too.

**How it showed.** All readings of `SUM03` were left out as totals. A spreadsheet's subtotals trained as rows, with no note.

**Cause.** A total was known by the first letters of a cell, whether or not its line lacked anything.

**Fix.** In `data/summaries.py` the word must stand by itself, first or last. Its line must lack the time or number that
rows have, or have the word in place of the time or after it. A line with the word and a number, in a file without
times, could be either, and is refused.

**Tests.** `test_a_turbines_name_may_begin_like_a_total` and the two after it.

**Cost.** A turbine called `Total Lindsey 2`, in a file without times, needs `group=`. Where rows have neither times nor
numbered names, nothing marks a subtotal, and it is still a row.

**What it broke.** See [averages and footers](bug-averages-and-footers-refused.md).
