# A root that left after sending cost two passes a slice

**Found by** a story of churn, when other changes moved its timing.

**Cause.** A root that has sent its addends is missing from no total, and its own void slice named nobody. So it was a root again in the next pass.

**Fix** (9dd2b8e4). A void slice lists its root as missing.

**Test.** `test_under_churn_a_root_that_leaves_costs_its_slice_and_no_timeout[True]`.

**Cost.** A root whose slice was void for another reason relays nothing until it has asked to return.
