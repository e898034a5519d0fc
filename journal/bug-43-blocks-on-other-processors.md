# A test of aligning failed on some processors

**Found by** running the suite on other machines, at edf8ae2: 0.88 or 0.9499, against 0.95.

**Cause.** Not the processor. On one machine, 4 of 8 seeds failed too, at 0.53 to 0.89. In all of them the rates of the four blocks that learn had
run up to the cap of 150 times the first, a step of three times the tensor's spread. So the result was chaotic, and last bits chose it.

**Fix.** Aligning's rates are now limited by `reach`, to 0.24 of the spread in this test. With that, 18 seeds all score 1.0, and so does the test's
own under AVX-512, AVX2 and plain arithmetic.

**Test.** `test_a_tensor_with_a_side_longer_than_a_pass_is_aligned_in_blocks`, with the same bar, now also on the two seeds that did worst.
