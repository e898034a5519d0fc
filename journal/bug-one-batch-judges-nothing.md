# A loader with one unshuffled batch lost all passes

**Found by** an independent test of loops, on four real nodes. With `DataLoader(data, len(data))` no site scored the passes, so the average shipped: 45.6 for 89.6.

**Cause.** Such a loader gives up only whole batches, and had none to spare. The empty set still took the place of the sample that stands in for withheld rows.

**Fix.** It is then judged by that sample. Withholding single rows was not chosen: a loop may rely on each row's place in its one batch.

**Test.** `test_a_loader_in_order_without_a_batch_to_spare_is_judged_by_a_sample`.

**Cost.** Its judging rows have trained, which the report says. **Left:** an unshuffled loader with two to eight batches gives up a quarter to a half of its rows. Shuffling it mends both.
