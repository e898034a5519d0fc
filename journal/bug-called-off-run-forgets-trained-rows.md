# After a run that was called off, the next was judged on rows that had trained its parent

**Found by** an independent test of the operator's tools, on 105ad6b. 155 of 240 judging rows had trained two runs before, and the parent scored 88.8 where its true accuracy was 66.5.

**Cause.** A run without a parent began a blank record of its rows' uses, and the next run went on from that.

**Fix.** A run goes on from the record of the run that made its parent. That record stays beside the model when the rest of the state is deleted.
If the parent was put there as `parent.safetensors`, the last record still counts.

**Tried.** In dbbfbb1 every run went on from the last record. An independent test showed a fresh run on an ordered log inherit the draw of a shuffled one, and seal a loss.

**Cost.** 10 bytes a row, for each of the three models that a site keeps.

**Test.** `test_a_run_goes_on_from_the_rows_of_its_parent_and_a_fresh_one_from_none`.

**What remains.** If the parent's folder under `earlier/` is gone, and a fresh run came in between, rows that trained the parent can judge. That case of the test is expected to fail.
