# Holding the passes for absent sites

**Found by** the audit's `seal-weight-away`, and by the tests of [bug 93](bug-93-steering-by-who-reports.md).

**How it showed.** Sites with classes of their own left in the passes and came back. The model was 3 to 23 points below its twin, with status 0.

**Cause.** The others went on. Their passes unlearned those classes, and spent the bytes that could have taught them again.

**Fix.** The passes wait, by one rule for both kinds and for the learning simulator: `merge/align/holding.py`. It goes by recorded facts, the weight and the classes in each contribution.
[The manual](../docs/aligning.md#absent-sites) has its limits. Whole passes keep the baton at the member that would pass it on. Sketched ones make ever rarer roll calls, and skip no cell meanwhile.

Sites have two classes each, and are away for nine tenths of the time that the passes take. One simulated run each:

| Passes and cells | Twin | An eighth, early | Half, from 35% | A quarter, from 70% |
| --- | --- | --- | --- | --- |
| Whole, 2 of 4 | 97.1 | 97.0 | 97.0 | 97.0 |
| Sketched, 2 of 4 | 99.1 | 99.0 | 99.0 | 99.0 |
| Whole, 2 of 32 | 97.0 | 96.8 | Not run | Not run |
| Sketched, 2 of 32 | 95.9 | 96.3 | Not run | Not run |

On 8 real nodes, two were frozen for 80 s from a tenth of the whole passes on, as long as all the passes take. The shipped file scored 91.9, and its twin's 93.0.

**Options that lost.**

| Option | Why |
| --- | --- |
| Returners count for the visits that they missed | With a site in a third of its visits, three seeds scored 87.8, 87.0 and 91.5 without, and 88.4, 87.3 and 91.4 with. One twin has 97.1. Muon gives every pass the same length, so a heavier gradient buys no more steps |
| Only spare time is ever used | A short run has none, and an outage that ends just before the deadline would still lose a class |
| A class is a site's own from 70% of its rows on | One death under a plain skew of 20 to 1 made runs late, 327 s for 280, and gained nothing. With 4% of a class at each of five others, it was kept. Now that takes 95% |
| Weight counts from one missed visit | Under churn a tenth is always missing, so the spare time would go to sites that are back anyway |
| A margin only on the remaining passes | A hold begins before the pace without the absent is known. A dark cell made visits take 24 s for 14, and the run overran `align_time` |
| Idle laps in place of keeping the baton | By reasoning: each costs every member a roster, and spoils the measured cost of a lap |

**What it broke at first.** A plain `finish` in a hold would have shipped three passes where all used to be made. It now only ends the hold.
A cell without trainers was waited for again in every lap. The wait for hung trainers did not count towards the hold's three minutes.
A member that had been cut off for long noticed only after 1,000 s that the others had left a stuck turn, so they now tell it.

**Tests.** `tests/simulator/test_holding.py`, `tests/merge/test_stakes.py`, `test_the_passes_wait_for_sites_that_are_away_for_most_of_their_time` and `test_sketched_passes_wait_for_two_sites_of_five`.
`python -m simulator --healing` demands that each heavy site is in about as many passes as in the twin.

**Cost.** A death of over a tenth of the weight makes a run use most of its spare time. The death of the only site with a common class makes it late by the remaining passes, unless `finish` lets them go on.
A site that returns after a hold in vain copies its roll calls too: a simulated fleet of four then made 46 of 48 passes.
The baton has three bits more for each site while any is absent.

**What remains.** Sites that are away for longer than the wait cannot be told from dead ones, and cost as much as before. Readings of a site's own are in no record, so they get only the wait for its weight.
Under churn, sketched passes notice an absence only after 16 passes of one turn.
