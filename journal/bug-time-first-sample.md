# A loop's stream with time first aligned on an eighth of its rows

**Found by** an independent test of loops, on four real nodes: 86.2 for 93.2, and `verify` passed.

**Cause.** Where no rows are withheld, the passes take a sample of batches if it holds all of the site's rows. A batch counted as its first axis, 96 readings for 16 rows, so the sample passed for whole too soon.

**Fix.** It counts as the loader's `batch_size`, or as its labels, if its shapes show those to be fewer. Counting too few only sends the passes to the loader itself, as at a large site.

**Test.** `test_a_batch_counts_its_rows_and_not_its_readings_or_nodes`.

**Left.** A generator's batch with time first and a label for each reading has the same shapes as one with rows first, and still counts too many.
