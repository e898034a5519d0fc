# A target that is rarely far from zero is never learned

**Found by** an independent test of the clients, at 105ad6b.

**How it shows.** Lost production is 0 ± 2 kW, and up to 3,600 kW in the 3% of rows with a stop. Those rows are left out as wild, in judging too. R² is 23, and is reported as 87.

**Cause.** Targets can show that wild features are real, but in a pair nothing can show that of targets.

**Tried, and undone.** In d339ecd their rows' features showed it, by the same rule, if most judges agreed. Four real nodes then scored 100.0.
But faults go with unusual states too, at every site alike. An independent test found two ordinary kinds, and scored them on clean rows:

| Fault | 105ad6b | With that rule |
| --- | --- | --- |
| A counter restarts in 3% of the stops | 100.0 | -4,917 |
| The target is divided by the wind cubed, and an iced anemometer reads nearly 0 in 2% of the rows | 99.7 | -69,074 |

In the second the features predict which targets are wild just as well as they predict a real loss, so no rule of that kind can tell the two apart.

**Tests.** `test_rare_far_targets_train_if_they_are_real` is expected to fail. `test_faulty_targets_are_left_out_whatever_state_they_go_with` guards the other side.

**Also open.** Varied wild targets in 3% or more of one site's rows can come to count as in range, since the range leaves out only a twentieth of a sample that favours batches with a wild value.
With 3% that happened on 5 seeds of 10, with 3.5% on 9 and with 2% on none, just as at 105ad6b. A real run then scored far below 0, and its withheld score was 21
(`test_varied_wild_targets_in_a_few_more_of_one_sites_rows_stay_out_too`). No fix has been tried.
