# The seal ships a loss that the sites' held-out rows could see

**Found by** independent tests of [the search for twins](bug-twins-found-in-sound-rows.md).

**How it showed.** On a slow log that is shuffled, has mostly fast sensors or is cut into short windows, the seal shipped a loss of up to 6 points and reported a gain.

**Cause.** Withheld rows had twins in training, which no rule on the training rows can tell from signatures that recur. The task's `site_heldout()` says what unseen rows are, and is not asked.

**Tried, and taken out again.** In 0231278 and 2178a97, each site also compares the candidate with the average on a sample of those rows. They have no say unless they show a loss by two standard errors, or less of a gain than the withheld rows by three.
Then the candidate must pass the usual test on them too, or the fleet keeps its average and says why. It does not matter why the withheld rows misled, so this also covers twins at two sites, big or slow sites, and streams.

Simulated with 4 sites of 6,000 rows and 600 held-out ones, 512 steps and 5 models. True accuracies:

| The log | Average | Final | Final with the veto |
| --- | --- | --- | --- |
| Shuffled | 49.9 | 47.6 | 49.9 |
| 20 of 32 sensors fast | 56.8 | 53.3 | 56.8 |
| Windows of 2 readings | 50.6 | 50.2 | 50.6 |

On four real nodes with fast sensors, the fleet kept its average of 56.7, and named the held-out rows.

That worked, but the design requires that held-out features change no decision, so that their scores are an untouched check on the seal.
`test_task_gradients.py` holds the code to that. The veto can come back only if that rule is changed.

**Options that lost to the veto.**

- Judging or steering by the held-out rows alone. They can be few, and the sites' reported scores would flatter what they had picked. A veto chooses among at most four models, and only when the two kinds of rows disagree.
- Counting each held-out row as an observation. Those of a slow log are twins of each other, and a loss of 2.6 points passed for a gain of 2.1 standard errors.
- Counting 8 stretches at each site. Where all sites held out the same 48 rows, that refused 14% of true gains of 4 points. The stretches are now summed over the fleet, which also allows for days that all sites hold out.
- Using `heldout()` too. It is the one score that no decision has touched, and stays so.

**The veto's cost.** For each candidate, a site reads `site_heldout()` and runs two models over at most 96 of its rows, or its share of 8,192. An assessment grows by about 280 bytes, and holds sums of errors and losses, but none of targets.
A site with fewer than `least_rows` such rows sends nothing of them. An unlucky draw of held-out rows can cost a gain that they do not show: 0 to 5 of 100 true gains of 4 and 11 points, in twelve settings with 10 to 192 independent held-out rows in the fleet.

**Still open.** `test_no_state_of_a_log_of_several_turbines_both_trains_and_is_withheld` and `test_no_state_that_outlasts_a_window_both_trains_and_is_withheld` are expected to fail.
