# A loop that overstated its rows was believed unless it had a plain DataLoader

**Found by** the tests of [an earlier fix](bug-loop-rows-were-guessed.md), which gave up counting for all other loaders.

**How it showed.** A list of one batch of three rows, with `rows=300`, contributed. So did 20 rows in a Dataset of the user's own.

**Cause.** Rows were counted by the kind of loader, since one epoch of any other need not hold all rows, and the first axis need not be that of the rows.

**Fix.** Both doubts are settled by the batches. They are counted where all their tensors share the first axis and no longer one, and are flat or have one label for each item.
Rows with different contents add up over the epochs, so a loader that drops a batch or draws at random shows its rows in the end.

**Test.** `test_a_loop_must_show_the_rows_that_it_states_before_it_contributes`: `three rows in a list` and `twenty rows in a Dataset`.

**Cost.** Such a loop gossips and contributes only once it has trained on 48 rows.

**What no count can show.** Token ids of `[3, 200]` are 3 rows or 200. A loader that adds noise to three rows gives the same batches as one that draws three of many, and one that repeats them within an epoch the same as a site whose rows are alike.
Those loops are believed.

**A function's batches** have no epochs, so three rows that it repeated added up to any number. They now count once while they only go through the earlier batches again in order, and in full once one departs from that
(`test_a_loop_of_three_rows_is_refused_whatever_its_batches_are_like`). Counting only different rows would also catch a function that shuffles, but would exclude a sound site whose rows take under 48 values
(`test_a_functions_rows_count_though_they_are_alike`). So a function that shuffles its few rows is still believed. The cycle is not kept in checkpoints, so each restart counts it once more.
