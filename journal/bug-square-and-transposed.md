# A square output trained against transposed targets

**Found by** the work on [guessed axes](bug-70-guessed-loss-and-axes.md).

**How it showed.** An autoencoder of 3 readings of 3 signals forgot to transpose its output back, and trained with status 0.

**Cause.** Shapes were the only check, and these are equal.

**Fix.** Where rows are their own targets, the model is also given rows with one of the equal axes cut short. If the other axis comes back short, it is refused.

**Test.** `test_a_square_output_that_is_transposed_is_refused`.

**Cost.** Two more forward passes at the start, for such shapes. A model that takes only one length shows nothing.

**No fix is possible with labels.** Nothing ties the labels' axes to the features'. The same model on the same shapes is right if the labels have their signals first, and
only what the user meant differs (`test_a_square_output_that_may_be_right_is_not`, and `test_a_square_output_that_is_transposed_beside_its_labels_is_refused`, which is expected to fail).
