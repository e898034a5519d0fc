# Bug 113: rows that judge set the classes' weights

**Found by** an independent test of signing off. One icy week in `site_heldout()` cut another fault's recall from 74 to 25, as a clear gain. Old faults that were kept there, as the manual advises, raised false alarms from 0.2% to 3.9%.
And under `metric = "balanced_accuracy"` a fleet without whole passes scored 51, where a weighted loop scored 85.

**Causes.** The adjusted loss moved each site's mix to that of its held-out rows, and the seal weighted classes alike, so a class that those lacked counted for nothing. The metric reached only whole passes, and only for classes.

**Fix.** Two things had been one:

| | Who says | By what |
| --- | --- | --- |
| What each class counts for | The metric, or the user's loss | Under balanced accuracy, the fleet's shares are added to the outputs in the default loss. Whole passes go on drawing rare classes more often instead |
| Whether a site's own mix is taken out | Training always does. The passes do if most sites differ from the fleet, and their held-out rows are more even | Towards the mix that training expects. The seal weights by that too |

The fleet's mix comes from the shares that contributions already carry. It is in the average's manifest, so all sites have the same before the first pass, at no cost in bytes. In training they average it by gossip, now also for flags.

An error while a site counted its classes was remembered as "no adjustment", so that site aligned on another loss than its peers. It now fails the batch and is tried again. A site that cannot read its held-out rows only loses its say.

**What failed.** The first try moved sites to the fleet's pooled mix. Eight sites of `turbine` pool to an uneven mix by chance, which training takes out and those passes put back. One run each, with 48 steps, no gossip and 40 passes:

| Towards | The held-out mix, as before | The pooled mix | **Shipped:** that, without what chance explains |
| --- | --- | --- | --- |
| Accuracy | 82.6 | 78.3 | 82.5 |

Never adjusting was not shipped, since it [costs that workload 10 points](aligning.md#the-loss), and always adjusting costs another 24. So held-out labels went on making that one choice, until [the task did](#the-task-says).
No rule on training rows can: on those of `tests/passes/sketched/test_task_gradients.py`, adjusting gains over 10 points where any class occurs at any site, and loses 16 where sites keep their mix.

**A test that passes partly by luck.** With the new target, `test_three_cells_that_take_turns_on_five_models_keep_their_gap` scored 83.0, against a bound of 84.4. Its closing had kept pass 24 of 46, by the loss on a few withheld rows.
Changing `BLEND` by up to a tenth shows the spread. The old target gave 85.3, 84.7, 85.0, 84.5, 84.7 and 84.6. The new one gave 83.0, 85.1, 84.8, 84.7, 85.0 and 83.8: the same median, with two poor draws.
The blend now has one row more, as training's has, which gives 84.8. That is another draw, and no cure. The choice of the pass is what should be mended.

**Tests:** `tests/learning/test_class_weights.py`.

**Costs.** A task whose classes are uneven in the whole fleet, and whose held-out rows are even, must now name the metric to have them weighted. With over 256 classes the passes are neither adjusted nor, if sketched, balanced.
Nor are those of a run that 0.8.0 planned. Published figures for 600 sites were not measured again.

## The task says

Two fleets with the same training rows and the same metric can want opposite losses, so the user must state which. A task now does, by `ANY_CLASS_ANYWHERE = True`. Held-out labels only bring a hint from `plan` and `doctor`.

| Default | For | Against |
| --- | --- | --- |
| Adjust wherever training rows are skewed and classes meet | Tasks with even held-out rows need no new line | Held-out rows that are split off a site's own log have its mix. Those tasks would lose up to 16 points, and without `site_heldout()` nothing could warn them |
| **Chosen:** the plain loss | It is what pooled training does. [Over four workloads](aligning.md#the-loss) its mean is 76.1, against 73.3 | `turbine`, `gearbox`, `vibration` and their variants need the line, which they have |

At 6 and at 40 sites the old rule adjusted just those, and not `narrow_gearbox`, `pumps`, `logbooks`, `alarms`, `echoes` or `modes`. So their losses stay as they were.
The line is in the task since it is a fact of the data, which every fleet file and the simulator must share.

**Cost.** A task that relied on even held-out rows loses up to 10 points until it has the line.

**A regression, mended.** At first the line was obeyed wherever sites had 15% of the classes. An independent test gave four sites two classes of their own each, and got 91.8 for 96.4.
So the old check of whether sites' differences cancel is back, against an even mix in place of the held-out one. It is skipped where sites have three quarters of the classes.

**That check went again in 0.14.0,** since it overrode what the task had stated. Sketched passes on such sites pay those points again, so the manual says to leave the line out there.
Whole passes still wait until the model leans towards sites' own classes. That is measured, and guesses at no meaning. Adjusting from the start cost a small `gearbox` 0.5 points with chosen rows, and cost the full one 0.7 before.
With two classes of their own at each of eight sites, the model never leaned, and scored 99.2 with the line and without.

**Test:** `test_held_out_rows_do_not_decide_whether_a_sites_own_mix_is_taken_out`.

## Mended data

An independent test of the operator's tools mended one site's `data` after 4% of its steps. A class that only its true rows had got a recall of 49, for 96. The restored estimate of the fleet's mix lacked that class, so the loss taught that it has no share.
Checkpoints now hold the counts, and a site adds any change in them to its estimate. Test: `test_a_class_that_mended_data_has_brought_enters_the_fleets_mix`.
