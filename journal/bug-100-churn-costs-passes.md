# Bug 100: churn costs whole passes

**Found by** an independent sweep of `python -m simulator --whole --churn`. It is mended only in part.

**How it showed.** Three of 40 seeds made 59 to 79% of their passes.

**Cause.** In the two seeds that were traced, the model is one part, so its state takes 28 s to send, about as long as a planned visit. A holder that was silent for a few seconds counted as gone.
The owner then dropped the download, and fetched an older state from the start. A third of the visits only made up for lost steps, and time ran out.

**Fix.** A holder may be away for as long as its states take to send. A visit that adds no step no longer uses up the schedule.

| Passes made | 94000001, of 32 | 94000019, of 24 | 94000022, of 36 |
| --- | --- | --- | --- |
| Lost steps are made up | 21 | 16 | Not run |
| And the holder gets one transfer's time (chosen) | 27 | 22 | 26 |
| Twice that | 22 | 29 | 25 |

Each figure is one run, so the last two rows do not differ beyond chance.

**Cost.** A holder that has really died holds up its parts for that much longer, once.

**Left open at first.** The third seed makes 72%, since churn makes its visits three times as long as planned. Making more would miss the deadline.
A later trace had 32 visits of 55 s for 16, of which five were lost with their owners, and a seal 227 s before the deadline. Not counting the time of lost steps would make a full-size run hours late, so that was not tried.
On a budget of a few MB, repairs also take the passes' bytes. That was not worked on.

**Tests.** `test_a_holder_that_pauses_briefly_while_it_sends_a_large_state_loses_no_step`, `test_an_owner_that_pauses_briefly_is_not_replaced` and `test_churn_leaves_a_short_run_most_of_its_whole_passes`.

## The second attempt

In 9dd2b8e4. A trace of the third seed showed stand-ins fetching a state again for owners that were back within seconds, and steps lost to holders that stayed away for longer than a transfer.

| Passes made | 94000001, of 32 | 94000019, of 24 | 94000022, of 36 |
| --- | --- | --- | --- |
| Before | 26 | 25 | 25 |
| An owner gets one transfer's time too | 30 | 25 | 25 |
| And a lost step's visit does not count as time | | | 28 |
| Nor does the wait for its holder, taken as one more visit (chosen) | 30 | 25 | 32 |

The first change gave 276 passes for 268 over twelve seeds, in 2% more time. The last applies up to 90% of the plan, and only once a tenth of the steps are lost: without that, one lost step made a fleet on slow links 4 s late.
The rule was chosen on the third seed. Of three fresh seeds that had too few passes, it mends 31002215 (32 for 28), and not 33002216 (25 for 17) or 33001006 (25 for 23), all of 36.

**Cost.** Such a run can end late: the third seed by 4 minutes of 120. A fault may cost time, and not the answer.

**Still open.** Those two seeds have one part, where the plan counts on several owners, and visits take four times as long as planned.
At 50M parameters, with spells of a minute, 9b629775 ran out of bytes at 52 of 93 passes, with time to spare. That was not run again.
On a budget of 1.7 MB, real nodes under churn made 2 of 102 passes at 9b629775, while the margin and the last reserve lay idle. No fix for that was tried.

## The third attempt

The rule of the second proved brittle. A few more bytes in each roll call moved its third seed from 32 passes to 27.

The course now counts the roll calls that miss a member which the one before had found. If those are over three, and over a fifth of the visits, sites keep leaving. Lack of time can then not cut the passes below 85% of the plan, where the floor was half.
Seeds 94000022, 33001006 and 33002216 pass. `test_churn_leaves_a_model_of_one_part_most_of_its_whole_passes` holds the second.

**Cost.** A run whose churn makes visits much longer than planned ends late, where it used to end weaker. The three seeds make 29 or 30 passes of 36, and seal after 117 to 127 minutes of 120.

## Small budgets: an attempt that failed

The simulator repeats this with 32 sites, a model of 172 kB and a budget of 1.72 MB. Under churn, upkeep takes 460 kB by the time of the average, and deciding 150 kB, so nothing is left for passes. No one kind of call has most of that.
The median site ends with about 690 kB unspent: the margin, the last reserve and the seal's. We lent aligning a part of the last reserve, which is 273 kB. One run each:

| Passes made, of 85 | None lent | Half | Nearly all, or all |
| --- | --- | --- | --- |
| A third of the sites die in training | 49 | 85 | 85 |
| Each is offline for 15% of the time, in spells of 19 s | 0, and all sites finish | 23, and **three never get the model** | **No site gets a model** |

Churn needs those bytes for the seal. And the reserve also covers what the kernel sends again, so lending it could break the cap. It was not kept.
With 15 models the same fleet made 89 of 178 passes. With 30, four seeds made 134 to 142 of 157, and in one of them three sites ran out before they had the model. 0.11.0 made 135 to 145 there, and left none.
