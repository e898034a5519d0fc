# After a run that was called off, the next was judged on rows that had trained its parent

**Found by** an independent test of the operator's tools, on 105ad6b. 155 of 240 judging rows had trained two runs before, and the parent scored 88.8 where its true accuracy was 66.5.

**Cause.** A run without a parent began a blank record of its rows' uses, and the next run went on from that.

**Fix.** Every run goes on from the site's last record.

**Cost.** A fresh run on the same rows withholds the same ones as before, whatever its seed.

**Test.** `test_a_run_without_a_parent_hands_on_which_rows_have_trained`.
