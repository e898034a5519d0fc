# A site still reports its loss on a few steering rows

**Problem.** A site steers with 4% of its rows, and with 32 in a large fleet. That is often under `least_rows`, and peers learn the mean loss on them at many models.

**Tried.** `experiments/structure/few_steering.py` has two cures. *Silent:* a site with under 48 steering rows reports no such loss. *48 rows:* likewise, but a site with 288 rows or more steers with 48.
A fifth of its labels are noise, so the sites overfit. These are accuracies in the learning simulator, of one run each, with the average's in brackets.

| Passes | A site's rows | As it is | Silent | 48 rows |
| --- | --- | --- | --- | --- |
| Sketched, 8 sites | 300 | 54.2 (46.5) | 46.5 | 51.3 (45.6) |
| Another seed | 300 | 54.4 (46.2) | 46.2 | 49.3 (45.0) |
| Sketched, 8 sites | 100 | 40.2 (40.2) | 40.2 | 40.2 |
| Whole, 16 sites | 300 | 55.8 (47.5) | 47.5 | 56.0 (46.9) |
| Whole, 16 sites | 100 | 50.2 (45.0) | 45.0 | 45.0 |

**Chosen.** Neither. Silent fleets lost all that aligning gains. More steering rows cost up to 5 points, and do not help the smallest sites, whose losses show most.
The same peer also gets the site's [gradient](gradients-show-rows.md), which shows more.

**Since 0.14.0,** a site of a large fleet steers with `least_rows` in place of 32, if that is within its 4%. So only sites with under 1,200 rows are left, by default.

**Not built.** Pooling the losses within a cell would need masks that cancel, since the caller gets each reading. That takes a second round whenever a member fails, and the steering could no longer keep each site's last word, which is what makes it ignore who is present.

**Test.** `test_no_loss_on_a_few_steering_rows_leaves_a_site` is expected to fail for a small site.
