# A row's huge weight is taken for a bad cell

**Found by** the work on [the screen](bug-screen-guessed-the-targets.md).

**How it shows.** Rows are `(x, y, weight)`, and a class with 1% of them has the weight 2,000. None of its 67 rows gets through the screen with that weight. At 300 they do.

**Cause.** The screen held weights to the limit of real readings, 512 widths, even once it knew them for a factor of the loss. And 999, which is what a class
with one row in 1,000 weighs, passed for an error code.

**Fix.** That limit is gone for weights. One is wild only if it is negative, a larger named code, or so heavy that float32 would drop every other row from the sum.

**Test.** `test_a_rare_class_keeps_its_rows_if_they_weigh_2000_times_the_usual`. It now weighs a real loss. Its earlier stand-in, a bare `exp`, was just what a
Poisson loss does to its targets.

**Cost.** A stray positive value among the weights trains, as it would without skerry. The first heavy row is still lost, since it shows what the tensor is for.
