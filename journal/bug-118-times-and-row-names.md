# Bug 118 again: times in the wrong order, shifted columns, and rows that came or went

**Found by** independent tests of the readers, and of [the first fix](bug-118-files-misread.md).

| How it showed | Cause | Fix |
| --- | --- | --- |
| Row names beside an empty last column shifted every column, while a sound first feature that counts 1, 2, 3 was refused | Both are the same bytes, and only counting was taken for a sign | The file is refused if both readings fit: the last column may be empty, the first cells could be names, and the shifted cells suit their columns |
| A time of day interleaved the days, and times without a year the years | They sort as if in 1900 | They are refused once they come round again in a group. One day's log still reads |
| `01032026` sorted by its day | It is a number | Refused with its format, if the dates' order is not the numbers' |
| `01 03 24:10:00` was rewritten as if it were `24:00` | The rule ran before the format | A cell that fits its format is left alone |
| `%H:%M %p` lost its afternoons | `strptime` ignores `%p` beside `%H` | The hour is first read as `%I` |
| Spark's `_temporary/` doubled rows | Every folder was read | It is left out, with a note |
| With `missing`, all rows whose alarm text held a comma were dropped, and so all faults | They passed for damaged lines | A row whose surplus cells are pieces of text is refused |
| `missing_values` under the fleet's name was refused, and with swapped names it masked the other column | Only `categories` was mapped, and the site's name won | Both are mapped. A name that could mean two columns is refused |
| With `decimal=","`, a file of `1.234` beside one of `567,8` was refused | Any two files of one mark each were taken for two locales | They are read if they share a delimiter, differ in their digits, and the first would be three times smaller as fractions |

**Not chosen.** Refusing every row that ends in a delimiter would stop many loggers' plain files. Joining a split text again would be a guess that changes a row: a decimal comma further left gives the same cells.

**Three regressions** came from an independent test, and are mended. A torn line beside two columns of words passed for a split text, so the joined row must now be like the sound ones.
A first column that `time` names passed for row names. And `Jan.csv` to `Dec.csv` seemed to come round, in the order of their names.

**Tests.** `tests/data/test_saved_forms.py`.

**What has no fix.** Equal bytes with two meanings. A counter before an unread last column of numbers, in rows that end in a delimiter, is refused although it may be sound, and `names` settles it.
Row names that are fractions, or that stand beside a label that is empty throughout, still pass for a first column. A time of day that is a plain number reads like a count of cycles.

**Cost.** Each site copies its rows once more.
