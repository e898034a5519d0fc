# A site that died as the seal began was not provided for

**Found by** an independent test of a fleet under faults.

**How it showed.** A site lost power when aligning ended. Its one remaining neighbour later gave it the average, but never the whole correction:
it had prepaid 84 kB of the 124 kB that a latecomer costs, with 384 kB of its budget unspent.

**Cause.** A finished site keeps bytes for its own restarts unless a neighbour is late. It took every neighbour that had the average, and was not
yet known to be down, for present, and decided that once.

**Fix.** If a neighbour has not said within the patience that it has the final model, the site tops up to one download, while its cell is still there.

**Test.** `test_a_neighbour_that_dies_unnoticed_as_the_seal_begins_is_provided_for`.

**Cost.** A site whose neighbour is merely slow keeps less for itself, should it then lose its disk.

**Tried.** Adding the most that uneven weights can add to the total failed the story of a last site with bytes for just one download.
