# Rows that had trained were judged as unseen once they had moved

**Found by** reading the draw while fixing [bug 2](bug-02-the-seal-judges-on-its-own-pick.md). It was a known issue of 3b4e7ea.

**How it showed.** After one row was put before the others, or the oldest were pruned, a restarted site withheld rows that it had trained on. So did a site whose index changed with next month's roster. Scores then flattered the average or the parent.

**Cause.** Rows were drawn by their place, with the site's index as the seed. A user's loop used index 0 at every site, so sites with like data all withheld the same class, or all nothing.

**Fix.** `state/rows.json` keeps each row's use by a key of its values, and the draw's first seed (`learning/align/recall.py`). A draw that would withhold a row that has trained, or judge by one that has steered, holds only for new rows. The others
keep their uses. A run that starts from another's weights, or salvages it, goes on from the last record in `earlier/`. Loops now draw by their own index, unless they have trained under 0.4.0, which shows as a checkpoint or a parent without a record.

Drawing by the keys alone needs no record, but was not built. It would reshuffle all rows whenever a task standardizes them by their own mean, and it cannot go on from 0.4.0's draw.

**Tests.** `test_recall.py` and `test_moved_rows.py`. The earlier test gave `range(1000)` and `range(1001)` to a pure function, where a row put first cannot be told from one put last. It now moves real rows.

**Cost.** 14 bytes a row on disk, written at each start.

**What remains.** Rows that both move and change their values, a site that loses its disk after its rows have moved, and rows that are too many to read. Nothing is left there to know a row by.
