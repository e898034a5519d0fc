# A contribution without gossip showed single rows of a small site

**Found by** `experiments/structure/exposure.py`, when the limit of 16 rows was chosen.

**Cause.** A ReLU unit that only one row excites changes by a multiple of that row. `experiments/structure/exposure_alone.py` takes the worst case: 1,024 units,
independent features, random labels, and a keeper that takes out the decay. These are the shares of 20 sites that show a row with a cosine above 0.95, for 32, 96 and 256 features:

| Rows | After 1 step | After 16 | After 256 |
| --- | --- | --- | --- |
| 16 | 100, 100, 100 | 100, 100, 100 | 100, 95, 100 |
| 24 | 80, 55, 65 | 75, 50, 50 | 20, 25, 55 |
| 32 | 10, 0, 5 | 10, 0, 5 | 0, 15, 0 |
| **48** | 15, 0, 5 | **0, 0, 0** | **0, 0, 0** |
| 64 | 5, 5, 0 | 0, 0, 0 | 0, 0, 0 |

**Fix.** The default of `least_rows` is 48. From 16 steps on, the best cosine there is 0.85.
Of 40 `tiny` sites, 12% showed a row in their first exchange at 16 rows, and none did from 32 to 64. A run keeps the limit that it was planned with.

**Test.** `test_a_contribution_without_gossip_shows_no_row_of_the_smallest_site`.

**Cost.** A site with 16 to 47 rows no longer trains, and one that holds out so many sends no score. In `echoes`, by its distribution of sizes, 39% of the sites and
1.0% of the rows are left out, where it was 22% and 0.2%. Its scores were not measured again. `turbine` and `alarms` lose no site.

**What no limit gives.** This is one attack, and nothing is noised. A contribution of one step is one batch at a site of any size. The gradients of aligning were not tried.
