# One group's short schedule kept another's rate at 0

**Found by** an independent test of 8bf1f47f, on four real nodes. `LambdaLR(opt, [lambda s: float(s >= 100), lambda s: max(0.25, 1 - s/100)])` shipped 26.9 for 98.0, and `verify` passed.

**Cause.** The latest end of any function was the schedule's length, whatever the functions without an end did later. The search for an end had three more faults:
rounding hid a floor of 0.3, a plateau passed for the last floor, and a list of rates ran out.

**Fix.** `trainer/factors.py` now looks beyond an end. All groups stay at one step of the user's schedule, so each set of rates is one that plain training has too.

- If a group without an end starts only in the second half, or later, the schedule is made four times as long as that start. Not if all others have long stopped by then, or if it starts before the end of one that would rise again.
- A group that stops early keeps its own steps, up to a quarter of the run, and only the rest is hurried.
- No schedule goes past a step at which a rate is negative or undefined.

These are accuracies of a two-layer net with Adam, on one seed, in one process. Skerry makes 2,048 updates. Plain training takes as many steps as the schedule was written for, or 2,048.

| The first layer's factor; the second's | Before | Now | Plain |
| --- | --- | --- | --- |
| Starts at 100; falls to 0.25 by 75 | 27.2 | 94.4 | 94.7 |
| The same, 10 times as long | 27.3 | 94.5 | 96.2 |
| 100 times as long | 27.2 | 94.4 | 96.8 |
| The same two, swapped | 89.9 | 96.3 | 95.5 |
| Starts at 70; falls to 0.25 by 75 | 87.4 | 94.5 | 94.7 |
| Starts at 100; stops at 100 | 27.0 | 94.2 | 93.7 |
| Rises from 200 to 400; a cosine to 0.1 by 150 | 28.1 | 95.0 | 95.2 |
| Warms up for 1,000; falls to 0.25 by 15 | 46.2 | 94.2 | 94.1 |
| 0.001 until 300; falls to 0.25 by 75 | 28.4 | 94.5 | 94.7 |
| Starts at 700; a cosine of 1,000 | 93.9 | 95.0 | 92.1 |
| Falls to 0 by 1,000; by a million | 28.1 | 96.8 | 97.4 |
| Stops at 300; a cosine of 50,000 | 31.4 | 92.7 | 93.2 |
| A cosine of 50,000; falls to 0 by 200 | 91.9 | 93.5 | 97.3 |
| They take turns of 50 steps | 92.1 | 92.1 | 94.4 |
| Both warm up, and fall to 0.3 by 70,000 | 94.3 | 97.0 | 97.5 |
| Both fall to a plateau, and later to 0 | 95.5 | 97.8 | 97.8 |
| Both fall to a plateau, and later by a stair | 95.5 | 97.9 | 98.1 |
| Both read a list of 1,000 rates | A crash | 97.7 | 96.9 |
| 0.999 a step; falls to 0.25 by 75 | 94.4 | 94.4 | 97.8 |
| Stairs of 800; falls to 0.25 by 75 | 94.3 | 94.3 | 97.7 |
| Constant; a cosine of 40,000 | 95.1 | 95.1 | 97.1 |
| Both restart a cosine every 500 | 92.5 | 92.5 | 97.7 |

Of the other 16 schedules that were tried, 15 end at most a point below plain training. Groups that alternate with each step end 3 below, as before.

**Tried and undone.** At first a schedule with a start after its seeming end moved once an update, just as in plain training. On crowded cores three sites of four made under 100 updates, so the average scored 28 again.

A sudden zero that does not last was at first taken for a switch, which gained 2 to 3 points for groups that take turns. An independent test broke that with `(1 - step // batches / epochs) ** 2`, which then climbed without bound: 26.8 for 93.7.
It also found that a late group took a cosine past its end. The tests of both are `test_a_decay_by_epochs_ends_at_its_zero_though_its_formula_rises_again` and `test_a_late_group_takes_no_cosine_past_its_end`.

**Not chosen.** A pace for each function by itself: a thaw at step 10,000 beside a decay of 100,000 would never come. Never slowing a schedule: under Lightning, which counts epochs, a small site's head would stop early.

**Left.** It is still a guess, since a loop does not say how long it would have trained. A short floor cuts off another group's slow decay, which cost 3 points above.
The other gaps are those of 2,048 updates against 20 times as many, or of stopping just after a restart. `steps` gives any schedule exactly its own pace.

**Tests.** `test_one_groups_short_schedule_holds_back_no_other`, `test_one_groups_long_schedule_hurries_no_other`, `test_any_floor_is_an_end`, and two more kinds in `tests/trainer/test_schedules.py`.

**Cost.** A schedule whose floor had been missed is now stretched, also in a run that is upgraded midway.
