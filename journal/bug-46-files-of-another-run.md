# One file from last month made the fleet publish last month's work

**Found by** independent tests of the core and of `salvage`, at edf8ae2.

**How it showed.** With one site's `shelf.db` restored from January, all four sites wrote January's contributions as February's
model, and `verify` passed. Its `books.db` hung the fleet, or ended the site's training by January's order. Its checkpoints were
contributed with January's steps. A salvage took a checkpoint from an abandoned run of the same name.

**Cause.** Only `occupant.json` said whose the state was, and that is a file of its own.

**Fix.** Every file now carries a *stamp*, the plan's digest and the site's name: both databases, checkpoints, the status and all small
records. A file with another stamp is set aside or ignored, which costs what its loss would. A salvage looks for the stuck plan's stamp.
A stored order's signature is checked again. Peers already refuse another plan at the greeting, so nothing foreign can reach them.

**Tried.** A stamp for each database is not enough. A backup that is copied beside the present write-ahead log gives a file with pages of
both, and the rescue of a corrupt file would copy January's sound entries. So each entry has a mark too. It is a column of its own, and not in
the checksum, so that programs which read the databases by `docs/formats.md` go on working.

**What remains.** A run of format 1 or 2 goes on without stamps, so that its own release can still open it. It cannot tell its files from
those of another such run. Every run that this release provisions refuses them all.

**A second try at that.** Their checkpoints hold steps, weights, the optimizer and the generators' states, and nothing that comes from the run's name
or start. So two runs with one seed can write the same file, and no check of the file can tell whose it is. The one other witness is the site's log,
which has the steps of each checkpoint. Checked against the stored runs of 0.2.1 and 0.3.0, it tells checkpoints from mid-run apart, but not the last one:
both runs end at step 1,024, as all do that keep their pace, and that is the file in last month's backup. The log is not synced either, so after a power
cut it would disown sound checkpoints. Stamping the files at the upgrade was not built. It would guard only against later restores, and the old release
could no longer open the run. `test_an_old_run_takes_no_checkpoint_from_another_old_run` stays expected to fail.

**Tests.** `tests/daemon/test_own_disk.py`, and those on another run in `test_sqlite.py`, `test_records.py` and `test_checkpoints.py`.

**Cost.** 9 bytes for each entry.
