# `--json` stopped at 64 kB, with status 0

**Found by** an independent test of the core, at 3b4e7ea.

**How it showed.** With `PYTHONUNBUFFERED=1` and a pipe, `status --json` of 14 sites gave 65,536 bytes.

**Cause.** The text went to the raw file in one `write`, whose count was ignored.

**Fix.** `print_json` writes until all is out.

**Test.** `test_json_arrives_whole_though_a_write_takes_only_a_part`.

**Cost.** None.
