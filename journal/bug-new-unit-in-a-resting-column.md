# A new unit went unnoticed in a column that mostly reads 0

**Found by** the work on [spikes beside a kept fault](bug-spikes-drag-a-kept-fault-down.md). A classifier's parent then misread the column.

**Cause.** Such a column always kept its scale, so that glitches in it would not pass for a new unit.

**Fix.** The parent's mean and spread give the level of its readings other than 0, and their least share of the rows. Glitches leave those readings where they were.
So it is a new unit if under half of them are left, and the mean is at as many spreads as before, within a factor of 1.3. An error code counts as left.

**Tests:** `test_a_new_unit_is_noticed_in_a_column_that_mostly_reads_zero` and the next in `tests/tasks/test_parent.py`. They try the rule, and no fleet was run.

**Cost.** If the old readings vanish and about as many glitches take their place, the column gets a new scale. Those are the same bytes as a new unit.

**Left.** A column that also becomes much busier or quieter keeps its scale. A change by under 8 times cannot be told from weather.
