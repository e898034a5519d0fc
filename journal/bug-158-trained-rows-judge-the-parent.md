# Bug 158: after a machine was replaced, rows that had trained judged the parent

**Found by** independent tests of 0.14.0, on real nodes.

**How it showed.** A site got a new machine and a copy of `kept/`. Two runs later, at least 193 of its 684 kept judging rows had trained, and it scored the parent on them without a doubt.

**Cause.** Without its record, the site withheld other rows, and rightly did not score the parent on them. But it kept them as judges, and the next run knew nothing of that doubt.

**Fix.** The cut says whether its withheld rows may have trained. If so, none of them is kept.

**Cost.** That site has no kept judges from the months that were in its files, so other sites' rows must judge a fault of those months.

**Test.** `test_no_kept_row_that_has_trained_judges_after_a_machine_was_replaced`.
