# A long tail in whole passes, and small fleets (bug 123)

**Decision:** nothing here ships, and both misses are open. Only settings and a momentum were tried. Each figure is one run on seed 1, and `experiments/tail/results.txt` has the lines.

## A long tail of classes in whole passes

An independent measure found 1,000 small sites with a long tail 2.7 points short. Its workload was not available, so a developer wrote `experiments/workloads/gearbox_tail.py`: 200 classes by Zipf's law, and about 150 rows at each of 600 sites.
The passes are those of `python -m experiments.tail.visits`, about 700 with no gossip or seal.

| | Accuracy (balanced) | Gain |
| --- | --- | --- |
| Centralized, after 6,000 steps of `benchmarks.converged` with a decay of 0.002 | 92.3 (79.8) | |
| After 18,000, and still rising | 93.9 (83.7) | |
| Whole passes | 90.8 (76.5) | |
| With [the rising momentum](regressions.md) | 90.9 (76.3) | 0.0 |
| With that, and a decay of at most 4 for 8 | 89.9 (74.1) | -0.9 |

So the miss shows, at 3.1 or more. The guess that decay erases rare classes between their visits was wrong: less of it costs them most.
[Drawing rare rows more often](rare-rows-in-passes.md) cannot help, since a pass already takes all of a site's rows. More decay is the untried lead, but it [cost `narrow_gearbox` 0.9](tuning-whole-passes.md).

## Small fleets on hard tasks

These are the two cases of `test_small_copies_of_hard_workloads_end_within_two_points`, on 23c9ecc3. The number of passes is in brackets.

| | `loads`, 16 sites | `echoes`, 24 sites |
| --- | --- | --- |
| Centralized | 83.4 | 63.5 |
| As shipped, with 64 local steps | 63.5 (167) | 34.7 (39) |
| Gossip keeps 4% of the bytes, for 40% | 66.2 (269) | 34.4 (42) |
| A `reach` of 6 | 63.5 | 34.7 |
| Whole passes, in cells of 8 | 53.2 (36) | 33.6 (26) |
| 1,024 local steps | 67.1 | |
| Those, and gossip's 4% | 68.3 | |

Both are short of passes. Fixed costs leave the small `echoes` only 0.4 of its 5 models for them.
Taking gossip's bytes gains `loads` 1.3 to 2.7, but the average, which ships if the passes fail, falls from 35 to 4.
