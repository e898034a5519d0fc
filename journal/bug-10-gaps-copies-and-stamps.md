# `read_rows` read named gaps as values, counted copies, and lost windows

**Found by** trying exports as a new user would, at edf8ae2.

**How it showed.** `-999,9` and `9.99E+37` stayed values though they were named as gaps. `a.csv.bak` doubled a site's
weight. A row was taken for the header. Stamps such as `2026030114` lost most windows. An unread column that stood twice
stopped the read.

**Cause.** Cells were cast before their text was compared, every file in a folder was data, any line with the label's
name could be the header, and stamps in digits were plain numbers.

**Fix.** Gaps match as text and as numbers. Backups are left out with a note, and other copies are refused. A header
has every named column. Stamps in digits are refused with their `time_format`. Only columns that are read need names of
their own. [The header](bug-72-every-line-accounted-for.md) and [repeats](bug-73-every-file-once.md) were tightened later.

**Tests.** `tests/data/test_mixups.py`.
