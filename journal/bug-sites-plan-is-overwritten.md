# A plan copied from a site was overwritten

**Found by** an independent test that followed the operator's manual through a lost office machine, at 3b4e7ea.

**How it showed.** With `authority/` from last month's backup, `provision` made a new plan for the live run. The operator then copied a site's plan into
the observer's bundle, as the manual says, and `provision` wrote its own over it each time. No site answered `status`.

**Cause.** A plan in the observer's bundle came after the authority's records, if there were any. A start such as `"in 10 min"` matches both.

**Fix.** One that has begun, and that the authority has never seen, comes first. If the other has begun too, the sites are asked, as for any undo.

**Test.** `test_a_sites_copy_counts_for_more_than_a_plan_that_was_made_without_it`.

**Cost.** None.
