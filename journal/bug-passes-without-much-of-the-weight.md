# Sites that miss nearly all passes leave a weaker model

**Found by** the audit's `seal-weight-away`.

**How it shows.** Three sites of eight were cut off for nearly all passes. The model scored 90.6, which is 2.9 below its fault-free twin. It costs more where sites have classes of their own: with two of five away, `clusters` scores 67.7 in place of 83.7 in the learning simulator.

**Cause.** A majority goes on without the rest, and its passes fit only its own rows. The seal compares the result with the average, and not with what all sites could have reached.

**[Mended later](holding-the-passes.md)** for sites that are back in time. The manifest [names the absence](bug-guard-trusts-the-judges-score.md). Passes cannot be repeated on their return, since the others have spent their bytes.

**Tried.** Keeping the passes back for longer than three minutes, with 3 simulated sites of 8 cut off after the third pass. The plan gave aligning 720 s, and expected 121. Seconds from the cut to the seal, in bold where the absent missed the last passes:

| Away for | Today | Waiting for the plan's spare time | For all of its time |
| --- | --- | --- | --- |
| 100 s | 300 | 300 | 300 |
| 300 s | **320** | 664 | 664 |
| 500 s | **520** | 1,003 | 1,003 |
| 900 s | **920** | **920** | **921** |
| Ever | **1,107** | **1,527** | **1,647** |

That was not kept. It only moves the limit, and takes the fleet past its planned time, also when the sites are gone for good. In the audit they return only once the seal has begun, which no bounded wait can mend.
A few heavy sites are not waited for at all, since the wait counts members. Counting weight was not tried.

**Tried later,** when the audit's fleet needed 91.2 and its last model scored 90.1:

| Try | Result |
| --- | --- |
| A part of the correction, since the average holds what the absent know | 89.9 at half, and 90.5 at three quarters |
| Taking the absent rows' share of each class out of the loss | In the learning simulator, 0.9 and 0.1 points on the audit's task. On `clusters` with two of five away, the last model went from 60.9 to 73.4 and from 60.0 to 71.5, beside averages of 69.2 and 70.2 |

Neither reaches the twin. The second was [built later](bug-passes-unlearn-the-absent.md).

**Test.** `test_two_sites_of_five_that_miss_nearly_all_passes_cost_under_two_points`, which is expected to fail.
