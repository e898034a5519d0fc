# A site that `finish` excused was never awaited again

**Found by** a reading of [the fix that added excuses](bug-finish-ended-every-wait.md).

**How it showed.** An excused site returned, and left again. The passes went on without it, and could unlearn its classes.
A test of the fix found a second bug: after an excuse, `finish --quick` did not end a later wait of whole passes, which lasted until the deadline.

**Cause.** An order's list stood for the rest of the run. And "the order excuses somebody" stood for "do not hurry", even once a quick order had replaced it.

**Fix.** An excused site that is in a pass again withdraws its excuse. It tells its neighbours, and those in other cells tell theirs. Sites store that with the order.
Orders that come during a wait are numbered, so a later one can excuse the same site again. Only the order in force says whether to hurry.

| Not built | Why |
| --- | --- |
| Others see the return in the log of passes | A site that catches up reads passes from before the order, and would wait for the dead again |
| Every site passes the news on | A region's return would cost each site megabytes |

**Tests.** `test_an_excused_site_that_has_returned_is_awaited_again`, and `test_a_quick_order_ends_a_wait_that_began_after_an_excuse`.

**Cost.** A site that returns and then dies needs another `finish`. A cell whose counterpart of that site is down does not hear the news, so only other cells wait.
