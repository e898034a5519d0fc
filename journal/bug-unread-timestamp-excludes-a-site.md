# A timestamp that nothing reads gets a site excluded

**Open. Found by** an independent test of clients, on 105ad6b. A loop's batches held the time, for logging. One site's rows were two years older, and it was excluded for "feature 0".

**Cause.** Every tensor of floats in a batch is compared with the fleet's. skerry learns whether a tensor is read only when it holds a wild reading.

**No fix was tried.** Judging only what a standardised layer reads would let a site in other units into the average wherever no layer is standardised.
Keep the time as an integer, or list the site under `keep_outliers`.

**Test.** `test_a_timestamp_that_nothing_reads_excludes_no_site`, which is expected to fail.
