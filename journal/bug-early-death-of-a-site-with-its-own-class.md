# A site with classes of its own died early, and the seal shipped a loss

**Found by** an independent test of the core, on real nodes.

**How it showed.** One site of five alone had two of six classes, and died at a quarter of the training. The average scored 81.0 and the final model 60.1, with a reported gain.

**Cause.** An excluded site counted with the square of its share of the training, since later steps were taken to wear its part away. They do not wear away a class that the others lack, because the loss is adjusted for each site's classes.

**Fix.** Gossip now [carries a site's classes](bug-few-absent-sites-with-their-own-class.md). However early it left, it counts with the rows that the candidate may have lost, which are all those of a class that only it has. A ratio of rows decided that at first, and [failed](bug-early-death-costs-a-skewed-fleet-its-gain.md).
The manifest hands the same weight on. The case now keeps its average of 80.8, and says why.
Counting every early leaver in full was not built: a site with ordinary classes would then cost a small fleet its gain. That case still seals, at 85.9 over 84.9.

**Cost.** A small fleet keeps its average, unless the gain is large, even if such a site left too early to have taught its class.

**What remains.** Knowledge that is no class or flag still counts by the square.

**Tests.** `test_the_class_of_an_excluded_site_is_guarded` and `test_a_site_loses_the_rows_of_its_classes_that_the_judges_do_not_show_to_be_kept`.
