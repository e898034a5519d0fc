# A passing read error set a site back to step 0, or excluded it

**Found by** an independent test of the trainer, at edf8ae2, which made one read of each checkpoint fail.

**How it showed.** A restarted site trained from step 0, and its next two checkpoints deleted the sound ones. At the cutoff, a site with
600 steps on its disk was excluded for having "no checkpoint".

**Cause.** Any error counted as damage, and `glob` takes a folder that it cannot read for an empty one. safetensors hides the
difference: it reports every failure to open as a missing file, and a failed read as an error of its own with "os error" in the text.

**Fix.** Only a wrong checksum or a malformed file is damage. A trainer waits five minutes for a read error to pass, at a start and in a
rollback, and then takes it for a bad sector. The daemon tries until the storing deadline and names the wait, but takes an older checkpoint
after a quarter of the grace. A file that was passed over is renamed, never deleted. One in a newer format is refused. A read error on both
copies of `occupant.json` fails the start, and moves nothing. SQLite calls a failed read corruption, so a database is set aside only
after three such verdicts, each time once the whole file can be read, or after two minutes.

**Not done:** waiting for ever, since one bad sector would then cost more than a lost disk.

**Tests.** `test_a_read_error_is_not_damage` and the two after it in `tests/daemon/test_checkpoints.py`, and
`test_a_read_error_at_the_cutoff_is_named_and_waited_out`, and `test_a_passing_read_error_is_not_corruption`.

**Cost.** A bad sector in the newest checkpoint holds a trainer up for five minutes.
