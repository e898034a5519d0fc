# Rows called averages, and a footer that counts records, were refused

**Found by** an independent test of the fix for [names and subtotals](bug-names-and-subtotals.md), which caused both. 3b4e7ea read them.

**How it showed.** A first column of `WTG01 10 min average` was refused as unclear, and one of `2026-03-01 daily average` left no rows.
`Total records: 1000` under numeric ids was refused too.

**Cause.** Any name with a number and such a word could be a subtotal or a turbine, whatever the rest of the file held.

**Fix.** `data/summaries.py`. If every numbered line of a file's first block is an average, there is nothing that they could sum up, so
they are the rows. A line without values is no reading. Nor is a name that stands once, at the foot of plain numbers.

**Tests.** `test_rows_whose_names_end_in_average_are_read` and the three after it.

**Cost.** A file that holds only subtotals called averages is read as rows, as by 3b4e7ea. `T01 Average` among rows of `T01` is still refused.

**What it broke.** An independent test of the fix put a file of daily averages beside a log, and got them as rows, with no note. Each file
had been judged alone. So were `Week 1 mean` among `Day 1 mean`, and `Q1 average` among `north`. Averages are now rows only if all lines of
the source are called so in the same words. A file with no other rows no longer passes for a footer
(`test_a_file_of_averages_beside_the_readings_holds_no_rows` and the one after it). A source that begins with such a file is read that far twice.
Averages whose names differ in more than numbers and dates are refused, as by ea43cdd.
