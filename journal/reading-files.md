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
