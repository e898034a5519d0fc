# With 2% of spikes at every site, one of four like sites is excluded

**Open. Found by** an independent test of bad data, on 105ad6b and later code. The wind was a random number up to 6,553.5 in 1.5 or 2% of the rows. One site was excluded as 26 spreads from the fleet, in 6 of 6 runs on one seed,
and in none on another. R² stayed at 99.9, since the sites were alike.

**Cause.** Not traced. Probably a few spikes in a site's first batches pass for tame, and stay in its first layer's moments.

**No fix was tried, and it has no test.** `keep_outliers` lets the site in.
