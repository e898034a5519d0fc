# A salvage after a restore found no checkpoint

**Found by** an independent test of `salvage`.

**How it showed.** `authority/` came from a backup that held an earlier draft of the run. `salvage` and `doctor` passed, every site called its checkpoints another run's, and there was no model.

**Cause.** `salvage` trusted the authority's last record. Only `provision` looked at the observer's bundle.

**Fix** (e32d8007). It refuses where the bundles hold another plan or task of that run, and says to provision first. `doctor` fails a salvage of another plan than the site trained under.

The same test found that a salvage did not pay for a new `[overlay]`, and dropped `turns = "whole"` in silence. It now pays, and keeps whole passes or says why not (e94453ee).

**Tests.** `test_no_salvage_follows_a_draft_that_the_backup_holds` and `test_a_salvage_keeps_whole_passes_and_pays_for_a_new_overlay`.

**What stays.** A `data` path that was mended after the backup is not compared.
