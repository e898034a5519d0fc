# A month with nothing new ended below its parent

**Found by** [a trial of whole passes](passes-from-a-parent.md), at 0.4 points. A good parent and few rows lose far more.

**Cause.** Training fits the few rows, and the passes start from that. The seal chooses between them and the average, and never the parent.

**Fix** (5c84b0a4). Sites already scored the initial weights on the rows that steer. In the closing's first pass they now add that loss to the sums. If it is the lower one, the parent is the best so far, and a pass must beat it.
The seal judges the result as any other. One site whose rows may have trained the parent rules it out.

One simulated run each, with 600 rows a site:

| | The parent | The average | Before | Now |
| --- | --- | --- | --- | --- |
| 4 sites, sketched passes | 96.2 | 92.7 | 92.7 | 96.2 |
| 8 sites, whole passes | 96.2 | 94.4 | 94.4 | 94.4 |

Restarting the passes from the parent was not tried: a half-learned new class would be thrown away by a narrow lead.

**Still open.** Whole passes have no pass in which all sites score one model. Their fading losses cover less than a lap in a small fleet, so going by those could discard what one cell has taught.
The parent would have to be a second candidate of the seal, for which the plan has no bytes. And with a few faults among the rows that steer, their loss can favour a model that finds 3 points fewer: see `few-rows` in [the table](table-of-months.md).

**Cost.** Eight bytes in each judged pass of a run with a parent.

**Tests:** `test_a_month_with_few_rows_and_nothing_new_does_not_end_below_its_parent`, whose `whole` case is expected to fail, and `test_the_closing_goes_back_to_a_parent_that_no_pass_beats_on_rows_that_it_never_saw`.
