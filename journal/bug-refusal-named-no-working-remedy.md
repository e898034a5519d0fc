# On an uneven roster, `plan` named remedies that did not work, or left aligning out

**Found by** an independent test of the operator's tools, and then by following each refusal word for word on seeded rosters.

| How it showed | Cause |
| --- | --- |
| With whole passes and one poor site: "Raise run.duration", at 720 h too | It tried the usual site's budget, although the plan had fallen back to the poorest's |
| With an overlay, a plan without aligning was accepted | To tell time from bytes, it tried a run 1,000 times as long, whose keepalives took the whole budget. Finding no remedy, it did not refuse |
| One refusal followed another, site by site | Only the poorest site was named, even where `run.budget` was too small as well |
| A refusal of both budget and duration was followed by one of the duration | Each was sought with the other as it stood |

**Fix.** The remedy is sought on the whole roster, by the same steps that make the plan, and is tried as it will be printed. Every site below it is named. If none is found, the plan is refused all the same.

**Failed try.** Two alternating searches, each with the overlay's cost set aside, left 8 of 240 rosters without a working figure. A last search under the true cost was needed.

**Result.** Of 440 seeded rosters of 4 to 130 sites, 113 were accepted with aligning. Each of the other 327 got such a plan after one refusal.

**Test.** `test_one_refusal_names_all_that_an_uneven_roster_needs`.

**Cost.** A refusal for a poor site among 600 takes 6 s, where it took 2. Accepted plans with aligning are as before.
Refusing 10 minutes for 2,000 sites and a model of 48 MB took minutes, since the sizes of passes that each try goes through did not fit their cache.
From 0.11.0 they do, and it takes 8 s. That has no test, since it could only assert a speed.
