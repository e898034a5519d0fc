# A restored authority brought a retired key back

**Found by** an independent test of the operator's tools, at 3b4e7ea.

**How it showed.** A key was replaced after `authority/` was backed up, and the office machine was then lost. With next month's bundles, every site took the
retired key again.

**Cause.** A site knew of the retirement from its bundle, which was overwritten, and from a record in its state, which made way with the old run.

**Fix.** A site records what its bundle knows too, and reads the records of its earlier runs. So it never lowers a generation. The refusal tells the holder of
such a key to replace it again, and `provision --replace` asks for a new backup.

**Test.** `test_a_retired_key_stays_retired_in_the_next_run`.

**Cost.** After such a restore, each machine that was replaced since the backup is refused until it is replaced as often again.

**What remains.** Keys derive from their generation, so that `--replace` issues the key which the machine had before. Retiring that one takes one more.
A retirement that only a bundle of 0.4.0 knew is lost if the site never starts with that bundle under this release.
