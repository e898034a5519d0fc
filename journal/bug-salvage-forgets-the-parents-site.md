# A salvage gave no weight to a gone site's share of the parent

**Found by** an independent test of `salvage`, on real nodes.

**How it showed.** One site of five alone had a class, and died between two runs. The second started from the first's model, and got stuck. Its salvage without that site sealed a model below its own average.

**Cause.** The parent's weights were read only for the sites of the salvage's plan.

**Fix.** A site also reads them for those that the salvage leaves out, whose names it has from its copy of the stuck run's plan.

**Cost.** Such a salvage of a small fleet keeps its average unless the gain is large.

**Test.** `test_a_salvage_knows_the_share_of_the_parent_of_a_site_that_it_goes_without`.
