# The adapters weighed a site by rows that it never drew

**Found by** an independent test of loops and adapters, on four real nodes. With a `SubsetRandomSampler`, 100 rows weighed 200,000: 88 for 92.

**Cause.** The weight was the dataset's length.

**Fix.** It is the number of distinct indexes of such a sampler or a list, or of a `WeightedRandomSampler`'s weights above 0. Another sampler may draw other rows in each epoch, so it needs `rows=`.

**Test.** `test_a_site_weighs_only_the_rows_that_its_sampler_draws`.
