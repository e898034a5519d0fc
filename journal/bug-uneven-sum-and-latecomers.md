# Aligning left too little for a sum that uneven weights had made larger

**Found by** reading the plan: the seal's bytes pay for one latecomer, at the planned size of the sum.

**How it showed.** In a story whose sum has the two bits more that uneven weights can add, and in which aligning spends all that it may, a lone site could not give a latecomer both files.

**Cause.** The amount that a finished site prepays counted the excess. What aligning, third copies and the observer had to leave for it did not.

**Fix.** The ledger learns the excess with the sum, and every use of the seal's bytes includes it.

**Test.** `test_aligning_leaves_a_lone_site_the_bytes_for_a_sum_that_uneven_weights_have_made_larger`.

**Cost.** Where weights are uneven, aligning has up to a sixteenth of a model less.
