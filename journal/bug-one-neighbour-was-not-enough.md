# After whole passes, one finished neighbour could not serve a latecomer

**Found by** a review of the promises. [The plan of visits](planning-visits.md) had given that promise up, for two laps.

**How it showed.** Of 24 simulated sites, five ended with 1.5 to 1.7 MB left, where both files take 2.2.

**Cause.** Each site passes the correction on once for the seal, out of the bytes that it kept for a latecomer. And in the cell that wrote it, the inner members of a binary tree sent it three times, and the leaves once.

**No fix is free.** N sites get the correction, so the mean site sends it once, and must have both files' worth left after that. At 600 sites and 50M parameters one copy is 3.3 laps, of which sites kept 0.4.

**Fix.** Sites keep the whole copy, and two things pay for part of it.

- The observer's allowance, 1.3 laps, counts towards it. What the observer really uses comes out of the visits.
- Pieces go down two trees in turn, and the inner members of one are the leaves of the other. The busiest site then sent 2.1 MB for 3.2, and the seal took 18.4 s for 18.6. Keeping another copy would have cost every site of a small fleet as much again.

| Planned laps on 5 models | Before | Now |
| --- | --- | --- |
| 600 sites, 50M parameters | 36 | 34 |
| 600 sites, 1M | 28 | 26 |
| 15 sites, 1M, which already kept a whole copy | 12 | 13 |

**Cost.** Those laps, and up to 1.3 more if the observer uses all of its allowance. The 24 sites made 20 passes for 22, and the poorest kept 2.7 MB. Where time limits the laps, gossip pays instead: 1.13 models for 1.26 in the planner's test. The cost in accuracy was not measured.
A site that stands in for dead ones in the seal can still end with less, as can any in a run that an earlier release planned.

**Test.** `test_after_whole_passes_the_poorest_neighbour_alone_gives_a_latecomer_both_files`.
