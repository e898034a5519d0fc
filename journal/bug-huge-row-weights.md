# A row's huge weight is taken for a bad cell

**Found by** the work on [the screen](bug-screen-guessed-the-targets.md).

**How it shows.** Rows are `(x, y, weight)`, and a class with 1% of them has the weight 2,000. None of its 67 rows gets through the screen with that weight. At 300 they do.

**Cause.** The screen takes no value for real beyond 512 widths, and does not know which tensor holds weights.

**Still open.** A wider limit would let error codes through as well. No other fix was tried.

**Test.** `test_a_rare_class_keeps_its_rows_if_they_weigh_2000_times_the_usual`, which is expected to fail.
