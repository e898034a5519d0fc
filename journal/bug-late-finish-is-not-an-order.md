# `finish` did not end the seal's wait, and a second copy's dropped the passes

**Found by** two independent tests on real nodes, of the operator's tools and of the core.

**How it showed.** After `finish` had let held passes go on, the seal waited for the same dead site until the deadline, and another `finish` sent nothing.
And a plain `finish` that was repeated from another copy of the observer's bundle acted as `--quick`: 45 to 50 for 96.5.

**Cause.** Both took a moved cutoff as the sign of an order. One that came too late to move it was only noted in the observer's folder, or ended a hold and nothing else.

**Fix.** Every `finish` sends its order, and sites say whether they have one. Any order ends the seal's wait for the deadline.
One that comes between the cutoff and the average moves the cutoff by a millisecond. So it is like an earlier one, and leaves the passes their shortest wait for absent sites.

**Tests.** `test_an_order_ends_the_wait[False]`, and `test_nor_does_repeating_it_from_another_copy_of_the_bundle_end_aligning`.

**Cost.** A site that returns after an order has ended a hold is awaited for the seal's least time, and no longer until the deadline.
