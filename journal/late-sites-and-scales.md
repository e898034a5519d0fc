# Sites that bring a far code late still get no vote on the scales

**Problem.** They are excluded by name, even four of six. A design review proposed deleting the rules on when a site is first heard, since they were tuned on top of bug 117.
In its harness, which traded panels for free, the sound rows then lost nothing.

**Tried.** `experiments/structure/late_code.py` runs real nodes, of which the late ones have -9999 in 40% of a feature and are cut off at first. These are single runs on two crowded cores, with a budget of 40 models.
R² is of the shipped files, on fresh rows. On coded rows the best is 50.

| Early and late sites; first meeting | Rules | Contribute | The average, sound rows | The final model, sound and coded rows |
| --- | --- | --- | --- | --- |
| 2 and 4; 60% | Kept | 2 | 97 | 100, far below 0 |
| | Deleted | 6 | 53 | 100, 0 |
| 3 and 1; 80% | Kept | 4 | 38 | 100, 51 |
| | Deleted | 4 | 54 | 100, 51 |

In the third run the rules did not exclude the late site. That was not traced; trainers that all start after the first quarter all count as late, and then all vote.

Letting only a late majority of two thirds set the scales was tried in the harness of `test_scales.py`. At 75% it left 0.9 to 2.5 of the variance unexplained, and at 55% it still failed its test.

**Chosen.** The rules stay. A scale that widens late takes the feature from the average, at every site, and only the passes learn it again. They did so here, with some 280 passes.
Without aligning the loss would ship with status 0, where an exclusion names its site and its remedy.

**Not measured.** A large fleet, or a small budget. By reading, any late site that enters the panel would move the scales, on which 600 sites need 20 rounds to agree without mixing.
What is left to try is a vote for late codes only in plans with ample passes.
