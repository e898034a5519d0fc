# The search for the header dropped rows, swapped columns and read totals

**Found by** independent tests of reading files and of the clients, at edf8ae2.

**How it showed.** Up to 999 rows above a header, or after an open quote among the units, vanished. A title that named
the signals swapped two columns. `7,5;2;1012,3` under `names=` gave 7 and 3. A line of totals became a reading.

**Cause.** The first line with the right names won, all above it was a title, and a line with mostly words was units.
Nothing asked whether such a line could be a row.

**Fix.** `data/header.py` asks that of each line that it passes over. One above the header that fits the columns is
refused by its number. One below it with any time or value is a row. Of several lines that name the columns, the last
before the rows is the header. Quotes above the rows are checked like those among them. Every line that is left out
takes one way, which counts it and keeps its place. Under `names=`, commas are tried after the other delimiters.

**Tests.** `tests/data/test_lines.py`, and the seeded `tests/data/test_any_export.py`, which demands that rows and notes
add up to the lines written. It found that an empty repeat of a reading was counted in two notes.

**Cost.** Titles now give a note. Totals are known only by a column of times or numbers that is no feature.

**A try that failed.** The first rule for totals also dropped a second header with its columns in another order, and the
first for comments cut into quoted cells. Both now have tests.

**What a second independent test found.** Rows that began with a ticket such as `#4001` were left out as
comments, and rows whose unread times began with a month as totals. Both are rows now, with tests in `test_lines.py`.
The first remedy for the second let `Total day 3` through, so totals are now known by standing in short runs.
That let long runs of totals through: see [totals in a row](bug-many-totals-train-as-rows.md).
