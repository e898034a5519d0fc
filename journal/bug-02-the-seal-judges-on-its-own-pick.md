# Bugs 2 and 3: the seal judged on the rows that had picked the model

**Found by** the audit (`siege knocking --seed 8233`), and by `tests/daemon/test_latecomers.py`.

**How it showed.** First, fleets of 4 sites sealed models up to 4 points below their average. A [stricter test](proving-a-gain.md) stopped that, and then the
latecomers' fleet sealed nothing. I scored that fleet on 40,000 fresh rows: its average had 79.8 and its correction 89.7. So the seal was wrong, and the test stands unchanged.

**Cause.** The same 24 to 28 rows steered the passes, picked the best one and judged it. They flatter their pick, so the bar had to be too high for so few rows.

**Fix.** A site withholds two sets: 4% to steer by, and 4% to judge by, or up to 12% while the fleet has under 256. A stream's sample is split likewise.
The bar falls from 24 to 16 over the root of the rows.

64 simulated runs (`experiments/seal`: `zoo=mix,curve,rare,even sites=4,6`, seeds 11 to 18, none of which chose the old rule), with 100 draws each. The columns go by the number of steering rows.
A cell has the percentage of draws that ship a loss of over 0.6 point, the mean gain, and the percentage of gains above 5 points that are refused. The bar is 16 throughout.

| Judged on | Under 40 rows | 40 to 150 | More |
| --- | --- | --- | --- |
| The truth | 0, 0.54, 0 | 0, 1.95, 0 | 0, 3.68, 0 |
| The same rows | 0.4, -0.01, 0 | 2.8, 1.62, 13 | 0, 3.62, 0 |
| As many other rows | 0, 0.00, 0 | 0.3, 1.57, 14 | 0, 3.55, 0 |
| Twice as many | 0, 0.07, 0 | 0.3, 1.78, 4 | 0, 3.62, 0 |
| Three times as many | 0, 0.08, 0 | 0.3, 1.85, 0 | 0, 3.64, 0 |

I chose the bar and the share on the first 44 of these runs. Counting the loss's standard errors in full did about as well, and was left out for the reasons in the older entry.

An independent test of the fix found that a site with few stretches of windows often drew none to judge by, and a fleet of loops ended at 49.7 in place of 99.8. From 13 stretches on it now has one of each.

Two more faults of the kind turned up:

- A user's loop gets full batches, so four withheld rows came eight times each, and one changed guess was 2.8 standard errors. Repeats now count once.
- The draw was seeded with the number of rows, so one new line in a log made a restarted site judge on rows that it had trained on (part of bug 66). Each block of 25 rows now has its own draw,
  so rows added at the end change nothing. Rows that move, because others were put before them or pruned, still do. Knowing rows by their content would take a pass over all of them at each start, and was not built.

**Tests.** In `tests/trainer/test_judging.py`: `test_a_model_that_suits_only_the_rows_that_picked_it_does_not_ship`, `test_a_fleet_of_700_rows_does_not_throw_away_a_gain_of_14_points`
and `test_rows_that_only_fill_up_a_batch_are_no_more_evidence`. `test_withheld.py::test_no_row_that_has_trained_is_withheld_once_more_are_added`.

The bar's own test moved with it: at 400 rows, a lower loss with no lead in errors now ships.

**Cost.** A site trains on up to 8% fewer rows than it has, or 16% in a tiny fleet, where it was 4%. The latecomers' average fell from 81.6 to 79.8. Windows have half as many rows to steer by. The table does not count those costs.
