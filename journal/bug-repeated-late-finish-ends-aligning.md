# Repeating a `finish` that came too late to move the cutoff ended aligning

**Found by** an independent test of the operator's tools.

**How it showed.** A plain `finish` in the commit succeeded. Repeated during aligning, it acted as `--quick`: no correction in one run, and 15 of 1,024 passes in another.

**Cause.** A repeat was known only by an earlier cutoff. An order that changes none was neither sent nor noted.

**Fix.** The observer's bundle notes every order, and one that finds a note is a repeat.

**Test.** `test_repeating_an_order_that_came_too_late_to_move_the_cutoff_does_not_end_aligning`.

**Cost.** None. Another copy of the observer's bundle does not know of such an order.
