# `verify` compares with the parent by class and by site

**The problem.** The parent was compared in one pooled headline. A fault at 0.3% of the rows went from 95% to 0% and moved the accuracy by 0.3 points. One site with two flipped
sensors raised the error at all six sound sites by 1.3 to 3.8 times, and its own gain made the pooled R² rise from 75.9 to 81.1. Both passed.
`verify` also let good held-out rows clear a model that the summary had called no better than a constant.

**Classes.** The scorecard has each class's recall for both models, and the parent's paired lead in standard errors.

| Rule | A model that is no worse fails | Verdict |
| --- | --- | --- |
| Over 2 points and 2 standard errors, as for the headline | Up to 2.3% for each class, so up to 90% of runs with 100 classes (computed) | No |
| Beyond 5 points, by enough standard errors for 1% over all classes | At most 1% in 200 draws, for 2 to 100 classes of 20 to 5,000 rows. At most 2% if every class is truly 5 points worse | Shipped |

The bound is taken off before the test, because two sound trainings differ by a few points in a class, which many rows would show clearly.
A class with 16 rows that falls from 100 to 0 still fails.

**Sites.** A majority of sites that are each clearly behind is the plain rule, and it needs two. With 96 sites of 40 rows, 8 points at every site is clear at few of them.
So a sign test at 1% over the sites that seem behind also fails a model. That finds this case in over 95% of draws.

An error that is 10% higher is no news where both models explain 99.9% of a site's variance. So a site must also lose half a point of its own R². That bound was reasoned, not measured.

**One verdict.** The rule is in `formats/setbacks.py` and feeds `trails_parent`, so the summary, the metrics and `verify` agree. A failure on withheld rows is never cleared.

**What remains.** A parent that calls nearly every row healthy has a recall for that class which a better model can trail by 5 points, and that fails too. The tallies have no precision to tell.

**Where only some sites can score the parent,** as after a lost disk or an upgrade, the first version set their score of it beside all sites' score of the final model.
A fourth site with easy rows of a class then hid its loss at the other three, and one with hard rows made `verify` print "82.4% against 100.0%" for two equal models. Lines now carry `paired`, the final model's score on the parent's rows.

Commit 5126ee5. Tests: `tests/verify/test_use.py`.
