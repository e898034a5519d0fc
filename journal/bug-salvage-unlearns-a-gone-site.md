# A salvage unlearned what a gone site knew, and took a spare for a contributor

**Found by** an independent test of the operator's tools, at ea43cdd.

**How it showed.** `salvage --without` the one site that had a class sealed a model of 74.8 over an average of 88.5, and reported a gain.
In another salvage a spare site was given a contributor's weight, and the seal refused for a false reason.

**Cause.** Checkpoints list their peers by the stuck run's indexes, which the seal took for the salvage's. Sites that were left out were not weighed at all.

**Fix.** Bundles list the sites that are gone. The daemon translates the indexes, and puts those sites after the plan's. The seal weighs them as it does excluded ones.
That salvage then kept its average, of 88.1.

**Tests.** `test_the_weights_of_peers_follow_them_into_a_salvage_and_a_spare_gets_none`, `test_the_gain_must_cover_an_excluded_site_that_has_shaped_the_average`.

**Cost.** A small fleet's salvage with `--without` will mostly keep its average, even where the gone site was like the rest: aligning gained 11 points in one such run.
A gone site weighs too little if the stuck run trained for only a part of its time, and a gone region counts as scattered sites.
