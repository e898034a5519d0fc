# Only the first function of a `LambdaLR` was searched for an end

**Found by** an independent test of loops and adapters, on four real nodes. The second group's rate turned negative: 22 for 91 without aligning.

**Fix.** The schedule ends with the last of its functions, or with the first that would turn negative or raise.

**Test.** `test_each_groups_function_bears_on_the_end`.
