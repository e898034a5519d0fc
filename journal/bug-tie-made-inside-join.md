# A tie made inside `skerry.join` spoiled the average

**Found by** an independent test of users' own loops, at 3b4e7ea.

**How it showed.** The loop set `decoder.weight.data = encoder.weight.data.t()` after joining. Nothing was refused, and the average was ruined.

**Cause.** [Shared memory](bug-49-transposed-tie.md) was looked for only in joining.

**Fix.** Trained weights that the plan holds apart are checked after the first step, and before each checkpoint. A tie ends the loop with both names.
The same tie in `forward` was reported too. Since 0eaadd0 `plan` refuses that by name, and a test now holds it to that.

**Test.** `tests/trainer/test_late_ties.py`.

**Cost.** A loop that tied such weights must tie them in `build_model`, with one `Parameter`.
