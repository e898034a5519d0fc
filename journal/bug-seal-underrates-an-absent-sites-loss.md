# Where the headline was an error or a loss, the seal underrated what an absent site loses

**Found by** an independent test of the core.

**How it showed.** One site of four died early in the passes. With `metric = "rmse"` the fleet shipped an R² of 81 for its average's 92. With a weighted cross-entropy as the task's loss, it shipped 85 for 98.7. `verify` passed both. With the default metric and loss, the average was kept.

**Cause.** Such a gain is the share of the loss that is saved, and an absent site's loss was taken to triple at most. The better the average, the less that share is worth, and the smaller that bound. The dead site's loss rose elevenfold.

**Fix.** Where the judges can tell R² or balanced accuracy and the average's is over 50, the saved share is turned into points of it, and the site can lose 100 as under the default metric.
Where they can tell only the task's loss, the records still have the sites' classes. Each row of a class that only absent sites have is taken to add 3 to the loss.

A site that cannot name its classes counts so too, by the chance that no judge is like it.

**A first try** (85fea866) failed an independent test in three ways. With over 256 classes it took every absent row for one of a lost class, and refused 96.5 for an average of 85.3. It left out classifiers with `metric = "loss"` (91 for 98), and rows with weights after their labels (80 for 98). Each has a test.

**Not chosen.** Deciding by the gain in R² itself: a user may have chosen `mae` because spikes make that meaningless. Refusing whenever such a class is absent: a large fleet would lose its run for one rare class.
Both rules ask more only beside an average that is already good.

**Tests.** `test_an_absent_site_of_a_regression_is_guarded_alike_under_each_metric` and `test_a_small_saving_in_a_tasks_own_loss_is_not_worth_an_absent_sites_class`. Five of their cases fail without the fix. On real nodes both runs now keep the average, and `verify` says why.

**Cost.** Small fleets with such a headline keep their average more often when a site is absent. The 3 is a guess at a cross-entropy's scale: a loss that is scaled far down is refused too readily, and one that is summed over a batch too rarely. `fetch` brings the refused model.

**Left.** With a loss that skerry cannot read the old bound stands for a site's readings, and for classes that its record does not show.
