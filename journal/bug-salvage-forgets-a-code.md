# A salvage forgot which codes pass, and sealed a ruined model

**Found by** an independent test of the operator's tools, at 105ad6b.

**How it showed.** All sites had 999 in a fifth of one feature's rows. A salvage's average had an R² of 93, and its final model -11,322, while the manifest reported a gain.

**Cause.** A salvage took only the weights from the stuck run's checkpoint. Its blank screen pulled the code in, in the passes and in judging.

**Fix.** It also takes what the site had learned of its readings and its loss, as a restart does.

**Test.** `test_a_code_that_passed_in_the_stuck_run_passes_in_its_salvage`.

**Cost.** The checkpoint is read once more, in full, when a salvage's trainer starts.
