# Failed, hung and starved trainers were never replaced

**Found by** independent tests of late mounts, rotated files and odd names, at edf8ae2.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A task with a thread failed once, and its site was excluded as late | Python waited for the thread, and the daemon for Python | The process ends five seconds after its verdict |
| A hang in `site_data` showed as `absent` for good | Only a trainer that had joined was watched | Until then it is `stalled` while it uses no processor time. One that is busy gets six times as long |
| With its files renamed, a site skipped all batches to the end | The feed called the loader again when that gave up | Giving up ends the trainer. Checkpoints keep the place before the dead batches |
| Six rows for a moment ended a site's training | Too few rows counted as `done` | A node looks again until the cutoff. A loop that has trained fails, to be run again |
| A file's name in Latin-1 killed every trainer | Reports could not encode it | It is escaped |

No limit suits every task's start, so the time until a trainer counts as hung doubles with each one that was killed.

**Test.** `tests/trainer/test_stopping.py` and `tests/trainer/test_checkpoint_contents.py`.

**Cost.** A site with too few rows reads its data about 32 times in a run. A first start that takes over an hour is killed once.
