# A large buffer that changed unplanned was merged coarsely

**Found by** a review of the tests' history: 19e5199 had let its error grow from 0.1 to 4.0, on values of about 100.

**Cause.** Such a buffer took the weights' grid in proportion to its values, so it kept only 5 or 6 bits, and no pass of aligning mends a buffer.

**Fix.** Its step is at most a thousandth of its change, whatever the weights get. The trainer's check that the plan can pay for it counts 13 bits a value or more.

**Test.** `test_a_large_buffer_that_changes_costs_the_weights_no_precision`, with its first limit of 0.1 again.

**Cost.** 2 to 5 more bits for each value of such a buffer, so a tight budget refuses it sooner.
