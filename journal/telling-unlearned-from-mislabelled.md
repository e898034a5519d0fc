# Only learning a site's rows shows that its labels are sound

**The problem.** To the shared model, a make that it has not learned looks just like shuffled labels: [bug 143](bug-143-sound-site-barred.md). Leaving nobody out is no answer, since four sites of 40 with random labels cost `tiny` 6.5 points, and 3.2 if they are left out.

All figures are single runs of the learning simulator. Sound makes come from `python -m benchmarks.bad_sites.makes`, with 16 sites in cells of 4. One site's make shows in a flag, in the spread of some features, or only in how features vary together.

| Option | Result |
| --- | --- |
| Count the first 15% by the site's own passes, and let it back in for a while at 35% | Built, together with the next row. The site was still left out of 11, 15 and 13 of its 26 passes, where the old rule gave 19, 20 and 21. A light site is learned slowly: with no bar at all, its slope first showed at 37% of 212 passes |
| Bar only if the model does worse on the site than a constant | Kept, but it is not enough. I had guessed that the model soon falls back to the constant on a make that it can tell apart. With a flag, the loss was still 1.56 times the constant's at 32%. It spared no bad site in 113 findings on `tiny` |
| Spare a site whose features' means set it apart, as for signs and units | It cleared the make with a flag, and neither of the others. But it would spare 98% of all sites of `tiny` in cells of 4, 75% in cells of 8 and 32% in cells of 15. In cells of 10 it lost half of the findings against bad sites |
| A small network of skerry's own, on the flattened features | Not built. It would see nothing in codes or long signals, which the user's model is made for |
| **A private trial: the user's model trains on the site's rows alone, and is then put back** | Chosen. All three makes were back after one pass. They showed 28 to 116 standard errors after 100 steps. Bad sites of `tiny` reached 2.9 at most in 60 looks, and the bound is 4 |

The trial can only clear a site, and random labels cannot pass it. So it needs no guess at what makes sites differ, harms nobody while it runs, and may be repeated.
It is tested on a quarter of the rows that train, since the rows that steer hold too few faults. If the shared model already follows those, it may know them by heart, and the steering rows must agree.
At first only the trial's steps drew classes alike, and it missed a fault in one row of a hundred. Now its test does too.

## Sound sites

The accuracy on one make among eight sites, from the initial weights, as in `tests/trainer/test_private_trial.py`:

| Passes | Before | After | With nobody ever left out |
| --- | --- | --- | --- |
| 168 whole ones | 50.1, left out of 62 | 95.8, left out of 1 | 96.1 |
| 70 sketched ones | 50.2, left out of 47 | 93.6, left out of none | Not run |

`python -m benchmarks.bad_sites.trials` tries four sites of each workload from the initial weights, which is the hardest start. This was before the test drew classes alike.
It cleared 30 of 32 sound sites and none of 32 shuffled ones, on `tiny`, `pumps`, `narrow_gearbox`, `flags`, `temperatures`, `wakes`, `alarms` and `tones`. The two misses were of `pumps` and `alarms`.

One site among 16 is still not learned in 212 passes if no flag shows its make, whether it is left out or not. That is a limit of the passes.

## Bad sites

`python -m benchmarks.bad_sites WORKLOAD --share 0.1 --set "sites=40 cell_size=10"`. Where two figures differ, they are from before and after.

| Workload | Kind | Loses | Left out, of 4 | Sound sites left out, of 36 |
| --- | --- | --- | --- | --- |
| `tiny` | Random; shuffled | 3.2; 2.3 | 4; 4 | 0 |
| `pumps` | Random; shuffled | 4.9; 0.5 | 4; 3 | 0 |
| `temperatures` | Shuffled; flipped; another unit | -0.3; 0.3; 0.3 | 4 each | 0 |
| `flags` | Random | 0.8, then 1.5 | 4 | 1, for at least one pass |
| `flags` | Shuffled | 1.8, then 1.3 | 4 | 0 |

The sound fleet of `flags` itself moved from 65.1 to 65.4 between those two commits, so its differences may be chance. Nothing was run at 600 sites.
