# A test gave `finish` before all sites had their verdicts

**Found by** the full test run, on a busy machine.

**How it showed.** `test_a_site_that_meets_far_targets_in_the_run_says_so_and_goes_on_once_the_line_is_added` failed once: "the sites have yet to compare their raw readings and agree on scales".

**Cause.** It waited for one site's verdict. `finish` rightly refuses until most have reported theirs.

**Fix.** It waits for all four, and its assertions are unchanged. An independent reading agreed that the old test was wrong.

**Cost.** None.
