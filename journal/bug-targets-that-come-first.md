# Wild targets that did not stand last were trained on

**Found by** the work on [the screen](bug-screen-guessed-by-width.md).

**How it showed.** With an own loss and rows of `{"y": .., "x": ..}` or `(x, y, weight)`, a target of -9999 was pulled in to the edge of its range, and trained on.

**Cause.** Only a batch's last tensor could cost a row its place.

**Fix.** Where a pulled-in value is compared with outputs, their gradient shows whether it has taught them anything. If so, and no layer reads that tensor, it holds
targets, and rows with a wild one are left out from then on. Leaving out every compared row would have cost those whose gaps the loss masks. They stay,
whether the mask comes before the comparison or after it.

**Test.** `test_a_row_with_a_wild_target_is_left_out_if_the_targets_come_first`.

**Cost.** The first such batch trains as before. Targets that a loss only multiplies, as a hand-written Poisson loss does, must still stand last.
