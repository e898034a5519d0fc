# Times, turbines' names and large integers were misread

**Found by** independent tests of reading files and of the clients, at edf8ae2.

**How it showed.** `26` passed for `%Y`, so 174 readings were in both parts of a split. `1.001` hours ignored `decimal`.
`WTG01` and `wtg01` were two turbines, and `NULL` was one. Windows ran across rows that were left out. Integers over
2^53 lost their low bits. `06.30` meant 06:00. `split` without times held out the wrong days.

**Cause.** Each kind of column had its own conversion, each lenient in its own way, and rows were numbered only after
some had been dropped.

**Fix.** `time_format` goes through Python's strict `strptime`, and pyarrow's is gone. Plain times are parsed as other
numbers are, and may not mix with dates. Turbines' names are folded and checked for gaps as categories are. Integers
stay integers, or are refused where gaps force floats. Each row knows how many lines were left out before it. `split`
refuses where only the files' names could order them.

**Tests.** `tests/data/test_meanings.py`, `test_without_times_no_window_spans_a_line_that_was_left_out`,
`test_without_times_a_split_does_not_follow_the_names_of_files`.

**Cost.** About 10 s for each million distinct times under `time_format`. A split of several files needs `time=` or
`group="<file>"`.

**Not chosen.** Ordering files by the numbers in their names: `log.2` is older than `log.1`, and `WTG2` is no time.
