# Bug 101: commands deleted a user's files

**Found by** an independent test of the readers, which kept a site's exports beside `task.py`.

**How it showed.** `doctor` moved `task/data` away in silence, and a second `doctor` on that day deleted it: 300 of 300 rows were gone. `provision` deleted it outright.

**Cause.** The folder in `unlisted/` was named by the date alone, and was cleared before each move. `provision` removed whatever it did not list.

**Fix** (af0b8552). Each move goes to a new folder, and is reported. `provision` deletes or overwrites a file only if the last `bundle.json` has its digest. A counter in the folder's name would not do, since a bundle with such folders is copied over the site's.

Every other place that removes or replaces a file was read. These had the same mistake:

| Place | Now |
| --- | --- |
| `provision` overwrote an edited `task.py` or unit, and wrote through links | They are set aside. A unit from 0.8.0 has no digest, and is still overwritten once |
| A rehearsal deleted its `sites/`, even where `init_from` lay in it, and an `authority/` that a real fleet had come to use | It refuses that `--out` |
| It deleted other files in its bundles, and `rehearse` anybody's `runs/` | They are set aside, or left |

`fetch`, `init` and the copies of rows already kept to their own files. `report --out` and a new snapshot replace the file that they name.

**Tests.** `tests/ops/test_task_files.py` and `tests/rehearsal/test_folder.py`.

**Cost.** A task that writes beside itself leaves one folder in `unlisted/` at each start, and nothing clears those.

An independent test of upgrades found that an edited unit or alert file in a bundle of 0.8.0, which records no digests, was still overwritten. Whatever differs from that release's text now moves to `unlisted/`.
Test: `test_so_does_provisioning_over_a_bundle_that_records_no_digests`.
