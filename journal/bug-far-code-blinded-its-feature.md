# A far code blinded its feature, and nothing said why

**Found by** the measurements of [letting frequent codes pass](bug-frequent-codes-were-pulled-in.md), whose regression it is, and by an independent test of that change.

**How it showed.** With an unmasked -9999 in a fifth of the wind readings, R² on rows without the code was 47, where ea43cdd had nearly 100. The status was 0.
With 65535 in a tenth of two sites' rows, and in a few cells at two others, it was 63 against 99.5. Padding of -9999 that was masked after the first layer gave 86, against 98.5 if masked before it.

**Cause.** The scales made room for any code, however far. On four real nodes, for a feature that explains half of the target:

| Rows with the code | Its distance in spreads | The spread widens by | R² without the code |
| --- | --- | --- | --- |
| 20% | 660 | 31 | 99.7 |
| 5% | 3,300 | 31 | 99.6 |
| 10% | 1,660 | 35 | 87 |
| 45% | 330 | 36 | 99.3 |
| 20% | 1,000 | 46 | 78 |
| 40% | 660 | 64 | 59 |
| 80% | 330 | 66 | 47 |
| 10% | 3,300 | 74 | 50 |

The runs that scored 87, 78 and 59 made only about 840 of their 1,024 steps.

**Fix.** A code is *far* if it reaches a first layer over 400 spreads out, and widens the spread over 32 times. So a masked one never is.
`plan`, `provision` and `local` refuse it if three sites' rows all have it, and `doctor` if the site's do, unless the loss has no gradient for it. They name the column, the code and the remedy.
In a run, a site pulls it in after 16 batches, as ea43cdd did, unless most rows have it; the steps of sequences count together, and that padding now gives 99.8. Either way `status` and the summary of `local` name the column, but not the code.
The baseline pulls it in too. Those notes also name a nearer code that widens the spread over 48 times. That takes most rows, as with 999 for "never", so it still trains.

An independent test then found a rated 2,000 W and a timeout of 30,000 ms refused, with advice that would drop a whole class. So only the usual error codes are refused.
In a run the 2,000 W were then pulled in, and R² fell far below 0, as it does at ea43cdd on some seeds. Letting only error codes pass did not help. A value is now left alone if its column has
two other wild values and no error code, as on the way to a cap. Two seeds then scored 99.9 and 99.8 (`test_a_rated_cap_with_readings_on_the_way_to_it_is_not_pulled_in`). With nothing on the way, a cap is still pulled in.

**Tests.** `tests/tasks/test_code_check.py`, `test_a_code_too_far_out_to_make_room_for_is_pulled_in_and_named_and_its_feature_stays_of_use`,
`test_stray_cells_at_other_sites_do_not_let_a_far_code_blind_the_fleet`, `test_far_padding_in_most_of_the_last_steps_widens_no_scale`.

**Cost.** Planning a new run reads the first site's rows, if they are there. A task with such a code no longer plans until it is masked in the model or listed as a gap, even if its own loop masks it.

**Still open.** A far code that was pulled in is misread by the final model, and the manifest does not say so (`test_a_pulled_in_far_code_trains_as_the_final_model_will_meet_it`).
An independent test found 999 in 45% of the rows to cost 4 to 10 points on the other rows, and 34 with shares of 42% to 58%, with no note. ea43cdd had 99.4 there, and misread the coded rows.
Models that read only a window's last steps [came later](bug-convolutions-code-passed-plan.md).
A site whose dead sensor has a nearer code is excluded if it first meets a peer in the run's last quarter
(`test_a_site_with_a_dead_sensor_that_first_meets_a_peer_in_the_last_quarter_contributes`). Letting it measure anew that late was tried.
It contributed, but its weights raised the other sites' error from 0.006 of the variance to between 0.1 and 0.4, so that was not kept. ea43cdd had 0.1 to 0.4 there too.

**999 in half of the rows** is learned, but slowly. With shares of 42% to 58% and the default 2,048 steps, real nodes score 99.9 on the other rows, against 66 after 850 steps. So refusing it would refuse a sound run.
Narrower scales were tried on one model with 1,024 steps. Each helps one kind of row at the cost of the other (`test_a_code_in_most_rows_leaves_the_readings_beside_it_of_use`). R² without and with the code, where the best is 100 and 50:

| Rows with the code | As it is | No limit on the mean, or a looser one | Half of that spread | A quarter |
| --- | --- | --- | --- | --- |
| 999 in 20% | 99.7, 49 | 99.6, 0 | 99.8, -1 | 99.6, 0 |
| 999 in 50% | 50, 51 | 76, 51 | 98, 49 | 99, 6 |
| 999 in 80% | 48, 51 | 48, 51 | 50, 50 | 53, 6 |
| -9999 in 80% | 47, 51 | 47, 51 | 39, 27 | 14, 9 |

The last row also shows that no such scale lets a far code train as the final model will meet it.

**A mask in an own loop** cannot be seen. `plan` gets only the task, and the very same task ships a ruined model under `skerry node`. The refusal says to move the mask into the model,
and a task's `loss` with that mask settles it too (`test_a_tasks_loss_that_masks_as_an_own_loop_does_settles_it`).

**A first layer with a `forward` of its own** is not standardised, so nothing shows what it meets, and its code is pulled in and not refused (`test_a_far_code_is_refused_if_the_first_layer_has_a_forward_of_its_own`). No fix has been tried.

**Letting a late majority move the scales** was tried and dropped. Sites with -9999 in 40% of their rows outvoted fewer sites that had already met.
That passes `test_most_of_a_fleet_is_not_refused_for_a_code_that_two_early_sites_lack`, but nearby it turns a named exclusion into a ruined model.
The figures are the share of the variance of sound rows that the early sites leave unexplained, on one seed.

| Early and late sites | First meeting, of 100 rounds | The late are excluded | They move the scales |
| --- | --- | --- | --- |
| 2 and 4 | 55 | 0.00 | 0.02 to 0.03 |
| 2 and 4 | 75 | 0.00 | 0.88 to 0.99 |
| 2 and 3 | 55 | 0.00 | 0.29 to 0.91 |
| 3 and 4 | 55 | 0.00 | 0.38 to 0.43 |
| 3 and 4 | 75 | 1.9 to 14 | 1.0 to 1.7 |
| 2 and 4 | 88 | 1.5 to 14 | 0.44 to 0.50 |

The last two rows show that exclusion does not always protect the early sites either. The cause was found later, as bug 117.
