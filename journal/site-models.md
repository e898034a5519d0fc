# A site's own model is held to the final one on stand-ins, and kept only if it is judged better

**The problem.** Tuning on one site's rows gains there, but every row says that the faults which the site has never had do not exist. The site has no rows to show that loss.

**How it was measured.** 600 sites of seed 701, with `experiments/site_models/measure.py` or its first draft. A change is in points on new rows: the site's **own**,
the **fleet's** rows of the classes that it lacks, and rows of those classes **at the site**. For `loads` it is R², and the fleet's rows are all of them. For `pumps` the own score is balanced accuracy.
Real final models cost too much processor time, so Muon on the pooled rows was stopped near their scores: `loads` 96.5, `narrow_gearbox` 95.3, `pumps` 96.8 and `provinces` 84.8. Only the last table's `provinces` is a simulated fleet's, at 80.8.

## Designs

Means over 3 to 8 sites, as own / fleet / at the site. All take 200 steps of Adam at 1e-4, and none is judged.

| Design | `narrow_gearbox` | `pumps` | `loads` | `provinces` |
| --- | --- | --- | --- | --- |
| Plain | 3.6 / -2.1 / -2.4 | -19.0 / -2.1 / -25.5 | 3.0 / -0.8 | -2.1 / -5.8 |
| A quarter of that way | 1.6 / -0.2 / -0.3 | -1.0 / -0.2 / -1.3 | 1.1 / 0.0 | 1.7 / -0.5, at worst -2.0 |
| The site's mix of classes as an offset in the loss | 1.8 / -0.2 / -0.2 | -9.4 / -0.5 / -7.6 | | |
| Next month's keeper | 0.4 / -0.1 / 0.0 | -0.2 / -0.2 / 0.0 | | |
| Distilled on far rows, from the fleet's scales | 2.1 / -0.2 / -0.1 | -11.7 / -0.8 / -14.6 | 2.8 / -0.2 | -1.9 / -2.8 |
| Distilled on near rows, with noise | 1.5 / -0.2 / -0.2 | | 2.8 / -0.3 | 0.6 / -1.2 |
| Distilled on near and made rows | 1.5 / -0.2 / -0.2 | -0.5 / -0.3 / -0.1 | | 1.2 / -1.4, at worst -5.6 |

The fleet's rows hide most of the harm: on `pumps` they lose 2 points where the site's own pumps lose 25. Only made rows prevent that. No fixed rate or share is safe on all four, so the share is chosen by a check on fresh stand-ins.

## The check

| Rule | Outcome |
| --- | --- |
| At most 2% of guesses change | Safe on all four, but a small model of flags lost 1.3 |
| Only for absent classes, at most 0.5% on balance, and their odds lifted by 1 | A site of `provinces` passed and had lost 3.4. Its noise covered little of the globe |
| The same with far rows, on the worst kind of row | That site lost 0.7. But changes were mostly near ties, and `narrow_gearbox` gained 0.15 in place of 0.9 |
| The recall that is lost by the final model's own chances, on balance | The lift hid losses: a site passed with -2.5 |
| The same, but no row's gain counts | Chosen, at 0.5%. The worst that passed on eight sites of `provinces` was -0.7 |

Holding only absent classes, and not the odds among the site's own, came with that rule. A weight of 2 and a lift of 1 then gained 0.25 on `narrow_gearbox`, while the small model never passed at a weight of 1. So a site tries a light hold first, and then a firm one.

## Judging

A site of `narrow_gearbox` withholds under 100 rows, so `site_heldout` and the loss count as evidence too.
On `pumps` that first kept seven models of 12, and the mean change was **-0.2**. Rare classes were counted after they had been drawn evenly, and so were not held. With that mended it kept ten, for 0.03.
Fewer false alarms were beyond chance, while a few unchanged rows of each fault added nothing to the standard error. Now one row of the rarest class is always in doubt.

## What ships

Twelve other sites of each. They were also used to choose the two holds and the last two rules for `pumps`.

| Workload | Tuned models kept | Own, mean and worst | Fleet, worst | At the site, worst | Plain tuning: own mean / fleet worst / at the site worst |
| --- | --- | --- | --- | --- | --- |
| `loads` | 12 | 2.03, 0.74 | -0.26 | | 2.1 / -0.9 |
| `narrow_gearbox` | 9 | 0.85, 0 | -0.06 | -0.20 | 3.5 / -2.8 / -4.6 |
| `pumps` | 0 | 0 | 0 | 0 | -16.5 / -2.7 / -40.7 |
| `provinces` | 0 | 0 | 0 | | 1.9 / -35.8 |

Quantities are held more loosely than classes: the tests' small model gains 7.9 points of R² and loses 1.5 on other rows.

`provinces` has a few hundred rows a site, of which too few judge, and its `site_heldout` is from the whole globe. So a gain there cannot be shown. On `pumps`, no design gained in balanced accuracy.

## The file

The weights and the reason are one file, which one rename commits. It names the site, the plan and both digests, so any other file counts as missing. The job runs after the final model has been scored, and so delays neither.
Own loops are refused: their rows and loss are not the task's, and the loop may be gone when the final model comes.

The stand-ins were [made simpler](what-could-be-deleted.md#stand-ins) later.
