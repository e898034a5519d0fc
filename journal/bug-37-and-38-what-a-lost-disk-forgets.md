# Bugs 37 and 38: bytes that only a lost disk had counted

**Found by** reading the ledger, and kept as three tests that are expected to fail.

**How it showed.** A spent site passed its cap by 4 kB with each empty disk after the sixth, in a cell of four. What `doctor` had sent was lost with the disk.
A finished site that was rolled back served a latecomer from the same bytes again.

**Cause.** In each, a site sends before anybody else can have counted it, and then forgets.

**Why no design closes them.**

- A site with an empty disk is in the state of its first start, and so does what it did then. That includes sending, or no fleet would begin. Even listening costs a handshake.
- `doctor` must work before any peer does, and its refused dials reach nobody who could count them. Peers could count the runs that they answer. We did not build that: raising a
  site's mark from outside looks like another incarnation, so every ordinary start after `doctor` would be charged as a lost disk, and would count those bytes twice.
- A lone site cannot tell an old disk from a sound one. It serves a latecomer in both cases or in neither, and promise 4 needs it to serve. The latecomer could remember, but the next one
  would not know. The same holds for last month's result, if the site serves that before its new cell is up.

**Fix.** The plan sets aside `wipes_bytes`, which nothing is charged to: 64 starts of a spent site, and 8 runs of `doctor`. It does so where that takes at most 0.5% of the
budget, and the margin comes on top. A plan without the field keeps its digest. For rollbacks nothing is set aside, since one download is a tenth of a budget of 5 models. In the story the
cap holds for two downloads with aligning, and for seven without.

**Test.** `test_a_large_budget_pays_for_many_wipes_of_a_spent_site_and_for_the_checks_that_it_has_forgotten`. The three earlier tests still fail, as they must.

**Cost.** About 4 MB of 1 GB at 600 sites, out of gossip and aligning.
