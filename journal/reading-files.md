# Reading files that do not fit in memory

**Decision:** copy the rows once into fixed-size records, and read those at random.

Logs are in time order, so one fault fills long stretches of a file. CSV cannot be read at a row, and Parquet only a row
group at a time. A shuffle window would leave a site on one class for thousands of steps, and resuming would have to
rebuild the window. Counting rows and labels needs a full pass over a CSV file anyway. That pass now writes the copy, which
makes the shuffle exact and the position a step count. The price is a second copy on disk.
The timings are in `docs/reading-files.md`.

A window was tried only afterwards, in memory: `python -m experiments.training.shuffle_window`. One site makes one pass
over a log of 24 stretches, each 4,096 rows of one fault, with the `tiny` model.

| Rows in the window | 1 | 1,024 | 4,096 | 16,384 | **All 98,304** |
| --- | --- | --- | --- | --- | --- |
| Accuracy, over three seeds | 9.7 to 16.4 | 22.7 to 28.7 | 61.2 to 71.3 | 90.7 to 93.4 | **92.8 to 94.7** |

A window of four stretches comes within about 2 points, but nobody knows beforehand how long a site's stretches are.

Of 67 spreadsheet-style variants of one CSV file, one was misread in silence: with its columns in another order it gave
other features, and no site can see another's header. So `features=` is now required unless the columns are in the order
of their names.

## Windows

**Decision:** sort the readings on disk by turbine and time, and store only where each window starts.

Farm exports interleave their turbines, and rotated files sort wrongly by name, so a window's readings are scattered.
Three layouts were weighed by arithmetic, for 17.4M readings of 96 features and windows of 24. Only the last was built.

| Layout | Disk | Memory | Reads for a window |
| --- | --- | --- | --- |
| Write each window out | 160 GB | Flat | 1 |
| Leave the readings, and sort an index in memory | 7.2 GB | 350 MB or more, growing with the rows | 24 |
| **Sample sort in parts of 32 MB, then an index of starts** | 7.17 GB, measured | 380 MB at 0.3 GB of rows, 480 MB at 6.7 GB | 2 |

Sorting raised the first call from 43 s to 76 s. Filling gaps first made a pass over each column that had one, which is
slow in records. Touching only the gaps, and skipping parts that have none left, took 17.4M rows from 184 s to 111 s.

Rows with gaps stay in the timeline until the windows are cut. If they left earlier, a sensor that fails every other
reading would double the median interval, and windows would span its gaps.

## Quotes

pyarrow and Python's `csv` both let an open quote run on, and one such cell swallowed 500 of 502 rows. Python's strict mode
catches an open quote but not two stray ones that meet. Forbidding line breaks in cells catches both, but refuses the
notes that spreadsheets really save. So a cell may span lines unless it holds a whole row's worth of delimiters, which
any swallowed row brings with it. The price is that a long note with many commas, in a narrow file, is refused.

The text is cut into blocks before pyarrow sees it, which makes that check possible. It also leaves no read-ahead thread
behind after an error. That thread is the suspect for a rare abort at exit, but 250 tries with the old reader did not
reproduce the abort, so the cure is unproven.

## The same columns at every site

The rule that columns must be in the order of their names was not enough: `gear_temp, rpm, wind` and
`rpm, temp_gear, wind` both obey it.

| Option | Why not |
| --- | --- |
| Always require `features=` | It breaks numbered columns, and misses a list that the task builds from each file's header |
| Compare with peers before training | A site that is cut off must then either wait or train unchecked, and a tie has no winner |
| Put the columns in the plan | The plan's digest would depend on which files happen to be ashore |
| **Put them in each bundle** | Chosen. With neither `features=` nor any file ashore, named columns must be refused |

`provision` stops `site_data` at its first `read_rows`, so it copies no rows, and needs no file if `features=` is given.

## Spellings

Of 77 variants of one export, none was misread. Six changed a turbine's name in one row, which rightly made it another
turbine. The refusals named their causes, except for a units row of dashes and a date with a month's name, which were
then mended. Of 45 variants of a roster, one turned a closing line into a site without an address, which is now named.

## Silent misreads

Twelve exports made as new users would make them were all misread or wrongly refused. They came to five decisions.

- **A header holds every column that was asked for.** Before, the row with the most matches won, so one row whose label
  was the word `fault` became the header of a headerless file. Its 501 rows were lost, and the error about the other
  columns quoted the row in the observer's `status`. No test can tell every row of words from a header. So any name that
  came from a file stays out of the text that leaves the site, and only names from the caller are in it.
- **Gaps are compared as text first, and then as numbers.** A pattern for numbers had missed `-999,9` and `9.99E+37`.
- **The fullest of the readings that share a time comes first,** by adding its count of gaps to its sort position. A
  repeat that adds nothing is then a copy, and breaks no window. Merging two half-filled rows was not built.
- **Copies.** Names alone miss `a (1).csv`, and would drop `a.csv.old`, which some loggers use for rotation. Contents alone
  would refuse files that are alike on purpose, as one of our own samples is. So names that always mean a backup are left
  out, a like name with the same first 32 varied rows is refused, and any other such pair gets a note.
- **Without `time`, nothing orders files.** Each file is then a series of its own, for windows, fills and splits. We could
  have refused `split` on several files, but the last tenth of each is as honest, and breaks no program. Without `group`,
  several turbines show in clashing times, in files whose times interleave, or in an unread column that is called like a
  turbine's or in which a few words take turns. Turbines that are stacked under no such column cannot be seen, so windows
  with neither argument always carry a note.

Stamps such as `2026030114` are refused with their format and not guessed, because a counter can look the same. Formats
that pyarrow lacks, such as `%f`, fall back to Python's `strptime` on the distinct stamps.

Of 74 variants of a windowed export after these changes, 45 gave the same rows, 23 were refused with their cause, and six
changed a turbine's name in one row. None was misread.

## Times for 6.7 GB

| 17.4M rows of 96 features (6.7 GB) | First call | A batch of 32 | Peak memory |
| --- | --- | --- | --- |
| Parquet | 43 s | 0.10 ms | 245 MB |
| Parquet, windows of 24, `missing="fill"` | 134 s | 0.35 ms | 497 MB |
| CSV | 171 s | 0.41 ms | 273 MB |
| CSV, windows | 444 s | 0.47 ms | 435 MB |

These are from `python benchmarks/read_rows.py /tmp 6.7` on release 0.4.0 and a busy AMD EPYC, and vary twofold with its disk.
