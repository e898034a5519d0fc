# The monthly refresh

**Decision:** with `steps = 0`, a run keeps its commit, but contributions are empty. The passes start from the parent, and whole ones are taken from 80 on.

## The problem

At 1 M a site, 600 sites and 50M parameters, a run with a parent had no bytes for any pass. The commit and its reserves took 0.86 M. Local training also harms a good parent: see [passes-from-a-parent](passes-from-a-parent.md).

| Option | Why not, or why |
| --- | --- |
| Leave the commit out | The passes and the seal take each site's weight, classes and version of the task from its record. They would need another way to agree on those. Not built |
| Contribute the unchanged weights | Zeros cost little, but the plan must still reserve the full size |
| **Empty contributions, at 0 bits** | No message changes, and every promise is checked as before. The commit sends under 0.001 M, and reserves 0.02 M |

The correction was already a change from the average, which is now the parent. Training counted each site's classes as it went, so a site now draws up to 2,048 batches only to count them.
The cutoff comes after 3% of the run, and at least ten minutes or a fifth of it, so that sites can start and read their rows.
An independent test found that this excluded late sites, whose own new fault was then in no record, got no weight, and ended at a recall of 71 for 95.
So the cutoff now also takes the time that the passes cannot use, up to a fifth of the run, and `verify` fails such a class. Such a site now [counts its classes in the passes](missing-the-cutoff.md).

## What 1 M buys

The planner gives 600 sites 108 whole passes at 50M parameters, for 0.50 M. The result takes 0.18 M, and as much is held back for a latecomer.
Sketched passes would spend 0.44 M on hand-overs and 0.23 M on the passes. They were not scored, since they take hours to simulate at 600 sites.
A model of 1M parameters has fixed costs of a third of its M at 600 sites, and gets 256 sketched passes.

Month 3 of the year below, in which ten farms of a new make join, from the centralized model of month 2:

| | Passes | Balanced accuracy in that month | The worst tenth of the sites |
| --- | --- | --- | --- |
| The parent | | 83.2 | 58.1 |
| **The usual cells, and a result of 5.5 bits** | 114 | 85.1 | 64.7 |
| Cells of 16, and 3.5 bits | 228 | 85.1 | 64.0 |
| Centralized | | 85.6 | 66.8 |

Twice the passes of half the members gained nothing, so a refresh has no settings of its own for either.

## The year

`experiments/refresh/` has a year of farms with drift, seasons, three batches of new farms, a retired one, and a new fault at three sites from month 7.
The model has 138,000 parameters, and gets the passes and the precision of the plan for 50M at 1 M. The passes sent 0.51 of its own M. Month 0 is the centralized model.

```sh
python -m experiments.refresh.year central FOLDER
python -m experiments.refresh.year fleet FOLDER --workers 4
python -m experiments.refresh.year table FOLDER
```

These are for 600 to 620 simulated sites on seed 0, and fresh rows. Centralized retraining is in brackets. The worst tenth of the sites is by accuracy.

| Month | Balanced accuracy on all months | On this month | Worst tenth | Largest fall of a fault | New fault | Seal |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 87.8 (88.4) | 87.8 (88.4) | 72.9 (73.6) | 0.0 | | Parent |
| 2 | 87.2 (88.1) | 86.2 (87.3) | 69.0 (70.0) | 0.0 | | Parent |
| 3 | 86.7 (87.7) | 84.8 (85.6) | 64.0 (66.8) | 1.0 | | Ships |
| 4 | 86.3 (87.6) | 85.4 (86.5) | 66.2 (68.5) | 0.8 | | Ships |
| 5 | 86.1 (87.7) | 86.3 (87.0) | 67.2 (69.3) | 1.1 | | Ships |
| 6 | 86.6 (88.0) | 88.1 (88.7) | 66.7 (68.8) | 0.6 | | Ships |
| 7 | **86.1 (88.2)** | 87.6 (88.5) | 69.4 (68.1) | 1.0 | 78 (93) | Ships |
| 8 | 87.0 (88.6) | 88.5 (89.0) | 68.7 (70.0) | 1.2 | 88 (95) | Ships |
| 9 | 87.0 (88.5) | 87.9 (88.1) | 65.8 (65.1) | 1.5 | 90 (96) | Ships |
| 10 | 86.7 (88.6) | 88.3 (88.4) | 68.4 (67.3) | 1.5 | 87 (94) | Ships |
| 11 | **86.5 (88.6)** | 89.3 (89.6) | 70.0 (69.7) | **3.0** | 83 (94) | Ships |
| 12 | 86.8 (88.8) | 91.4 (91.6) | 73.8 (73.8) | 1.1 | 83 (94) | Ships |

**Months 7 and 11 miss the 2 points by 0.1, month 12 is on the line, and one fault loses 3 points in month 11.** The code changed between the first months and the last. A month takes 7 minutes of a core, of which nearly half is the seal's scoring, and the centralized year takes 35.
In month 2 the passes had gained 0.8 on that month's rows, and the seal refused them on the mix with kept rows. From month 4 on, a clear gain on this month's rows wins such a contest.

The gap is larger on all months than on the last, probably since half of the draws are of this month. Neither of two other guesses held:

| Change | All months | New fault | Largest fall |
| --- | --- | --- | --- |
| Month 7 from the centralized month 6, as shipped | 86.7 | 80 | 2.3 |
| At 0.45 of that rate | 86.5 | 74 | 2.1 |
| At 0.21 | 85.3 | 56 | 2.2 |
| Month 5 of the year without any decay | 86.1, as with it | | 1.1 |

A run of the fault simulator at 600 sites (`python -m simulator churn --refresh`) was stopped within its commit.

## A margin for rare classes

The new fault made up over half of the gap. I had guessed that its three sites counted too little, but the model told it apart as well as the centralized one: adding 2 to that output alone raised its recall from 81 to 92, for 1% of false alarms.
Whole passes balance classes by drawing their rows more often. The model soon knows 160 rows by heart, and puts the boundary close around them.

So after a parent, a class with fewer rows than the median one must win by a margin in the loss, of 12 times the difference of the inverse fourth roots of the two counts (Cao et al. 2019).
Runs from fresh weights have none, since it was not measured there. Each row is month 7 of seed 0 at 600 sites, from the centralized month 6 and without the seal:

| Change | All months | New fault | Largest fall |
| --- | --- | --- | --- |
| None | 86.7 | 79 | 2.3 |
| Sites with a large share count in full from the first pass | 86.4 | 79 | 2.1 |
| That, and gradients on more rows than a site has in this month | 86.5 | 79 | 2.1 |
| That first change, and three kept rows for each new one | 86.8 | 79 | 2.1 |
| A margin of 13, with more rows and three kept rows for each new one | 87.8 | 90 | 1.7 |
| Centralized | 88.2 | 93 | |

Only the margin was kept. Three kept rows for each new one gained 0.4, but the model then gave way less to a fault whose label had changed, and `verify` missed that conflict in one test of three.
By itself, the margin took a fault of 40 rows among eight sites from a recall of 60 to 92, and the balanced accuracy from 82.5 to 87.1 (`tests/learning/test_new_faults.py`).

### The year with the margin

These are for seed 1, on which nothing was tuned, with the margin and the lifted draws below. The first year was on seed 0, so the two do not show what the change gains.

| Month | All months | This month | Worst tenth | Largest fall of a fault | New fault | Passes | Seal |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 88.0 (88.4) | 88.0 (88.5) | 73.9 (74.4) | 0.0 |  | 108 | parent |
| 2 | 87.8 (88.2) | 87.0 (87.4) | 71.4 (72.2) | 0.0 |  | 108 | ships |
| 3 | 87.0 (87.8) | 84.9 (85.6) | 63.5 (66.8) | 0.9 |  | 114 | ships |
| 4 | 86.3 (87.5) | 85.0 (85.7) | 66.7 (69.6) | 1.7 |  | 114 | ships |
| 5 | 86.2 (87.6) | 86.0 (86.8) | 66.8 (69.0) | 1.3 |  | 114 | ships |
| 6 | 86.6 (87.8) | 87.5 (88.1) | 65.8 (68.0) | 0.4 |  | 114 | ships |
| 7 | 85.8 (86.9) | 87.2 (86.9) | 67.8 (64.2) | 1.8 | 76 (81) | 114 | ships |
| 8 | 86.6 (87.2) | 87.7 (86.9) | 68.0 (66.4) | 1.3 | 86 (85) | 114 | ships |
| 9 | 86.5 (87.7) | 86.8 (86.1) | 66.0 (62.5) | 1.8 | 86 (90) | 114 | ships |
| 10 | 86.4 (87.9) | 88.4 (87.2) | 67.7 (65.8) | 0.9 | 87 (91) | 114 | ships |
| 11 | 86.5 (87.9) | 90.3 (89.4) | 70.4 (69.7) | **2.4** | 89 (89) | 114 | ships |
| 12 | 86.8 (88.4) | 92.0 (91.5) | 73.4 (73.3) | 1.0 | 89 (91) | 114 | ships |

Every month is within 2 points. **Icing still loses 2.4 points in month 11,** when it has new rows again. The recall of healthy rows ends at 59.5, where centralized retraining has 66.0. How much of that the margin causes was not measured.

## A fault of eight rows

Under plain accuracy nothing favours a rare class, and the parent has learned never to give a new one. A refresh now draws a class that a site's kept rows lack up to eight times as often, as [a loop does](months-apart.md#a-loops-rare-new-fault).
These are its recalls in three months at four sites, with sketched passes. Healthy rows lost at most 0.1.

| | Before | After | Centralized |
| --- | --- | --- | --- |
| Clear signs, 100 passes | 75, 65, 78 | 86, 81, 85 | |
| Twice the noise, 80 passes | 20, 5, 7 | 23, 19, 18 | 4, 9, 11 |
| Clear signs, 40 passes | 0, 0, 0 | 0, 0, 0 | |

## On real nodes

`unshare -rn python -m experiments.refresh.nodes FOLDER` provisions 16 and then 17 nodes for months 5 to 8, copies each bundle over the last, and fetches and verifies each result. Month 5 is a usual run.
Each refresh had 20 models, since fixed costs would take most of so small a model's one. Two nodes were killed and two were cut off for 15 s during its passes. The machine was overloaded, so the times mean nothing.

Seed 0 had whole passes, and ran before the changes above. Centralized retraining is in brackets.

| Month | Passes | The parent | Balanced accuracy on all months | Worst tenth | New fault |
| --- | --- | --- | --- | --- | --- |
| 6 | 260 | 76.8 | 79.9 (81.5) | 64.1 (69.5) | |
| 7 | 318 | 73.3 | **79.0 (82.5)** | 72.4 (72.0) | 71 (82) |
| 8 | 276 | 79.0 | **80.6 (83.7)** | 75.0 (74.9) | 81 (85) |

No site was excluded, and `verify` passed each month. But the old faults hardly gained from the new months' rows, and one lost 2.5 points in month 7. Eight simulated sites show the same gap.

One site never scored the parent. Its last row was one of the marked ones by which a site recognises old rows. No row follows the last, so its trend was the same as that of next month's last row, and the site took that for a row that had trained.
A trend that the end cuts short is now not looked up.

Seed 1 had sketched passes. In month 6 they soon knew their rows by heart, so the closing kept pass 34 of 636, at which one fault had fallen from 80 to 49. The seal shipped that for its gain of 2 points in all, and `verify` failed it.
But `verify` also took the fall for a conflict, and advised dropping the kept rows. A model that is worse than its parent on both sets of rows now shows no conflict.

In month 7 of that run, the three sites with the new fault started only after the average (`--seed 1 --turns auto --cell-size 32 --late`).

| Month | The parent | Balanced accuracy on all months | Worst tenth | New fault | `verify` |
| --- | --- | --- | --- | --- | --- |
| 6 | 72.4 | 74.5 (75.8) | 59.4 (63.2) | | Fails |
| 7 | 68.5 | 78.2 (76.9) | 63.5 (68.0) | 77 (70) | Passes |
| 8 | 78.1 | 78.1 (78.3), the parent | 63.8 (70.1) | 76 (75) | Passes |

The late sites' fault was learned. **But another fault fell from 82.5 to 72.5 in month 7, and `verify` passed that,** since only 76 rows judged it.
