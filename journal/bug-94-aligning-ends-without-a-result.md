# Bug 94: a timer, a count of tries or one site ends aligning with no result

**Found by** an independent check of the promises on real nodes.

**How it showed.** The average shipped with status 0, at an accuracy of 16 for 74 to 90. It took two failed trainers, or `finish` beside a restart, a hung trainer or a split.

**Cause.** Every way out of aligning was written when the average was a fair model to fall back to. These were all the paths that led to the seal without the passes:

| Path | Decided by | Now |
| --- | --- | --- |
| The first in line could not write, and passed the baton on, which cancelled the next one's work | One site | Members that can write stand first. The baton goes on only once the whole line has failed |
| After two laps of failed closings, any member ended the visits | A count | Deleted. The baton rests for longer after each idle lap, and a trainer that is back sends it on |
| An order that had gone unheeded for six turns | A timer | Deleted |
| No cell had a trainer, so none could "afford" a visit | A timer of three minutes | The visits wait, and go on when trainers are back |
| Visits in which every gradient failed used up the schedule | A count | They are made up, until the deadline |
| A cell that was cut off heard an order, and its empty end outranked the others' passes | One cell | The visits end only once a majority of cells knows of no more passes. In sketched passes, a site that hears an end with fewer passes than its own announces a better one |
| States were dropped before the end was on disk | A power cut | They are dropped afterwards |
| A turn's last roll call found no result, once trainers counted as lost | A timer | It waits. A cell that has trainers may skip the turn |
| A roll call found nobody ready, after one bad batch at every site (bug 96) | One pass | Trainers are asked for other batches, and the turn waits for them until the deadline |
| A site left a turn for lack of bytes, or because it was stuck, and took only a closing's finished result | One site | Its trainer writes the passes so far, in any turn. While there is no other model, it and its peers wait for that |

Each wait has a name in `status`.

**What can still end without a candidate.** No pass was made by the deadline, or by an order. Most of a cell finds the weights not finite. The only cell that has made passes is dark when an order comes.

**Cost.** A fleet whose trainers never come back no longer finishes, even after `finish`. It could not have judged a model either. Its average can be fetched.
A sketched turn of a cell without trainers takes up to three minutes to skip, where it used to end at once. The writer probes each cell once.

**Wrong guesses.** Letting the daemon write the correction would need no trainer, but only the task knows its constraints.
Ending after some number of failed trainers is the same bug with a larger number.

The new fields lengthened some messages by a byte, and `test_slow_processors_make_the_fleet_late_and_cost_it_no_passes_and_few_bytes` failed.
On the old code it failed too, at one of three link rates within 0.02% of its own. Overdue polls had fetched 1,806 spare copies of 2,769 totals, which spent some members' bytes.
An overloaded site now asks for a copy only in a second call. That leaves a site about 0.15 MB more of its 20, and the test passes, but one of two nearby rates still misses its limit.

**Tests.** `tests/simulator/test_ending.py`. Every simulated run now fails if passes were made and none was judged, or if aligning stands still and no site names a wait.
`python -m simulator --healing` holds one healing fault against a twin.
