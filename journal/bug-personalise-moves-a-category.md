# `personalise` failed where the model looks up a category from a column of floats

**Found by** an independent test of clients. All four sites said "tuning failed", with an `IndexError` in the user's sound code.

**Cause.** Stand-ins add noise to every float column, and so took the category out of its table's range.

**Fix.** The model is tried once with its inputs far out of range. If it raises, each column is tried, and those at which it raises keep their real values. The table's entries still move.

**Test.** `test_stand_ins_move_the_readings_and_not_a_category_among_them`.

**Cost.** One forward pass for each input, and one for each column of such a model.
