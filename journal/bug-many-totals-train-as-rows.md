# Over 10 totals in a row trained as rows

**Found by** an independent test of reading files, at 3b4e7ea. It came with 9548e9e.

**How it showed.** An export that ended in a `Total` line for each of 12 turbines gave 12 more rows, with no note.

**Cause.** A long run of lines that begin with a word was taken for rows whose times are written as `Jan 14 2026`.

**Fix.** `data/summaries.py` no longer judges by length which of the two a run is. A time that begins with a month or a
weekday is a time. A line that is called a total is one, in any number. Any other long run without times is refused.

**Tests.** `test_any_number_of_totals_are_left_out_and_counted` and the two after it, and `test_any_export.py`.

**Cost.** A file whose unread column of times is empty or holds words for over 10 last lines is refused.
