# One NaN among a loop's withheld rows threw away all of aligning

**Found by** an independent test of users' own loops.

**How it showed.** One target in 200 was NaN. Training skipped those batches, but the fleet sealed no correction, and ended at 92.5 where it reaches 98.8 without gaps.

**Cause.** The withheld batches were never skipped, so their summed loss was NaN. The passes had nothing to steer by, and most sites abstained from the seal.

**Fix.** If some withheld batches hold NaN, the loop is tried on them once, at the average. If its loss is then not finite, those batches are left out for every model. A loss that masks its gaps keeps them all.

**Test.** `test_loop_gradients.py::test_a_withheld_batch_with_a_gap_is_left_out_as_it_is_in_training`.

**Cost.** One more pass over the withheld batches, where they have gaps.
