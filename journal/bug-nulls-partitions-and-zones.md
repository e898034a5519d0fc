# A class that was saved as null was dropped, and four forms of files had no remedy

**Found by** an independent test of files, as leads. Each was confirmed by its test in `tests/data/test_saved_forms.py`.

| How it showed | Cause | Fix |
| --- | --- | --- |
| With `classes=["", "gear"]` and `missing="drop"`, a Parquet file lost every healthy row | pandas saves an empty cell, or the word `None`, as null, and a null is a gap | Tables that have nulls and never that word are refused. A null may as well be a row without a label, so it is not read as the class |
| `group="turbine"` was refused for a table that is partitioned by turbine | The column is only in the folders' names | It is read from there, if it is asked for |
| No `time_format` read times in CET and CEST | `strptime` knows only the machine's own zone, and ignores it | `%Z` reads 19 common names as their offsets, and the refusal suggests it |
| A file that spaces divide was told that it had no header | Spaces divide only with `names` | The refusal says so, and gives `skip_lines` |
| A Parquet file without a suffix, as Athena writes it, was told to name its encoding | The suffix alone chose the reader | Such a file goes by its first bytes |

**Cost.** A site that has rows without labels and no healthy row must say that its nulls are gaps. On a machine in the named zone, times move from local time to UTC, as they do with `%z`.
Copies that were made earlier are kept until a file changes.

**Left.** If one Parquet file spells the word and another has nulls for it, those count as gaps, and the note on gaps counts them.
Still refused, with no fix tried: a null in a column of lists, a `group` of UUIDs, seven decimals before a spaced offset, and Databricks' `_committed_` files.

An independent test of the fix found that the partition of nulls was read as the class `""`. It is a null again (`test_a_null_partition_is_no_class`).
