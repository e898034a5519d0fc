# Bug 118: files were misread in silence, or refused without a remedy

**Found by** two independent tests of the readers.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Every column was one place off | Row names without a heading were taken for a trailing delimiter, by the first row | Any text beyond the headings is refused, and so is a feature or label that then counts the rows |
| -999.9 was missed as a gap | A decimal's cast, or a widened float32, is not the nearest double | Decimals go by their text, and a code also matches as a float32 |
| Sums and means were rows | Only a word in the first column was looked for | A line with an empty time counts if it adds up the rows before it, as do words such as `Min` in a later column of times |
| 21.577 was read as 21577 | `decimal` held for files of two locales | Such a folder is refused |
| Far targets passed as integers: R² -327 | Integers were taken for classes | They are checked if the task's loss has a slope by them |
| Far targets passed in held-out rows | Only `site_data` was read | `plan` and `doctor` read `site_heldout` too |
| `101.0` as a class, a zip of an empty file, an unnamed index, `24:00` and a bare date were refused | Each was unforeseen | Each is read |

`categories` under the fleet's name for a column were ignored, and a list as `time` ended in a traceback. Both are mended.

Leaving out every word in a later column of times failed an earlier test, rightly: a date of service may be `never`. Leaving out every rare empty time did land. An independent test of it lost all 45 rows of a fault, which lacked an unread date. Hence the sums.

**Tests.** `tests/data/test_saved_forms.py` and `tests/tasks/test_targets.py`.

Of 72 resaved variants of one log, none was misread or crashed. 34 were refused by name, most for a changed class or a gap.

**What stays.** A mean with an empty time, and no sum above it, is still a row. [A second round](bug-118-times-and-row-names.md) took up the rest, and two sound forms that this one had come to refuse.

**Cost.** Each site copies its rows once more.
