# Withholding by structure

**Decision:** a site withholds blocks with gaps, or whole groups, and stores the cut. A guess at copies may warn or refuse, and never changes it. This supersedes the
[search for twins](bug-twins-found-in-sound-rows.md) and the [memory of rows by their contents](bug-moved-rows-are-judged-as-unseen.md).

## The problem

Both stopped at 2 million rows, and the user's sites have 17 million. Below that, the search took recurring alarm patterns out of training (93 for 100), and missed
logs with fast sensors or short windows. A site of a fleet of 600 judged by 32 rows, under `least_rows`, and a fault at 0.1% had six rows in the whole fleet.

## Where the blocks lie

| Option | Why not |
| --- | --- |
| The last rows | Only one edge leaks, but they are the newest rows, the end of an engine's life, or one end of sorted targets. Not built |
| Blocks in each class's own order, at the same shares of its length | Built first. I expected them to coincide where classes are mixed. They drift apart like a random walk: 157 of the times that judged also trained, at another turbine |
| **Blocks for the site, and own blocks only for a class that those miss or take much of** | |

The rows that steer lie on both sides of those that judge, which doubles the distance to training for nothing. Blocks number √rows / 128, from 2 to 16. With twice as many, states of 600 lines leaked in a log of 300,000.

The share of judging rows, and in brackets of steering rows, whose state also trains. The logs are tensors, so nothing tells their turbines (`tests/validation/logs.py`, four sites):

| A state lasts | 3,000 rows | 12,000 | 100,000 |
| --- | --- | --- | --- |
| 8 lines | 0 (0) | 0 (0) | 0 (0) |
| 48, with 6 turbines | 0 (45) | 0 (0) | 0 (0) |
| 320, with 40 | 100 (100) | 5 (51) | 0 (0) |
| 600 | 100 (100) | 79 (79) | 0 (1) |
| 1,600, with 200 | 100 (98) | 100 (100) | 0 (34) |

Through `read_rows`, the logs of 40 and 200 turbines are cut by groups, and nothing leaks. No fixed gap serves the others, and the old search did. With 200 turbines the seal shipped 56.0 for an average of 60.7
(`experiments/withholding/logs.py`, at 29c44de). So 89a153e added a guess that refuses: a judging row has a close copy beside its block, and none elsewhere. Of 104 cuts of real SCADA and C-MAPSS rows
it refused two, both of 230 windows. It flags none of the built-in workloads.

With 40 turbines in 12,000 rows, only 5% of the judging rows have such a copy, which is too few to tell from chance. But half of the steering rows have one. So any excess among the judging rows now refuses, if the steering rows
show lingering states. It refused none of 90 cuts of real SCADA and C-MAPSS rows. Leaks among steering rows alone refuse nothing, since no score comes from them.

Exact copies are refused only if one class has them and another hardly, or if all rows have equally many. Refusing all copies would refuse every table of alarm codes.
That still refused a class such as "stopped", in which two rounded readings vary and the rest are 0: at 2,000 rows in whole numbers, and at 200,000 in tenths. So copies do not count where columns that agree independently would give a row half a copy.

On four real nodes and a shuffled log, the seal kept its average of 59.9 with a `site_heldout()`. Without one it shipped 55.5, and called the gain unsure. With six turbines in order it kept its average of 58.8.

A model that has the turbine's name among its features learns nothing of one that is withheld whole. With 12 turbines at each of four real nodes, R² was 97.7 for 0.7.0's 99.6, and the report said 70.3.
So such a site withholds blocks, which gave 99.6. Looking for a column that is constant in each group would also catch a copy of that name, but an engine's fixed properties look the same, and there groups are right.

## What it costs

Simulated, `task=tiny budget=10 steps=512`, as the mean accuracy of seeds 1 to 6. Only the cut differs.

| Cut | Rows that do not train | 4 sites | 16 sites |
| --- | --- | --- | --- |
| 0.7.0's | 8% | 60.5 | 83.6 |
| Gaps of 4%, and extra rows from each class under 5% (29c44de) | 13%, and about 20% of rare classes | 59.0 | 0.6 lower, on seeds 1 and 2 |
| **Gaps of 1.5% at a small site, and extra rows only under 1%** (45136b8) | 10% | 61.4 | 83.5 |

The two changes were not measured apart, and four sites vary by points with the draw. On fresh seeds, eight runs of `tiny` and `turbine` with 4 to 8 sites scored 72.4 at 6a76f4d and 72.0 at 0d75ece, which also differ in the seal. Their plain averages were 0.6 lower.
Large fleets were not measured. There a site of 300 to 1,200 rows now gives 48 to judge by, where it gave 4%.

A site of 17 million windows from `read_rows` is cut in 7.5 s of processor time, with 1 GB more memory for that time. A restart takes 0.1 s, and the record has 390 kB. It scores 256 rows of a fault at 0.1%.

## The stored cut

Treating any change of the rows as unknown would have stopped `verify` from comparing each new month with its parent. So the record marks every √rows / 2-th row. That many rows in a row then hold a mark if they are old, which
tells new rows from shifted ones and from shuffled ones in about 10 √rows reads. A second key, of how the next few rows rise and fall, outlasts new units.

The old draw could be made again without a record after rows were appended. This one cannot, since blocks grow with the site. Blocks at geometric places would, but their share swings twofold with the site's size, so `least_rows` would not hold. Not built.

Of a site with over 2 million rows, 0.7.0 stored only a seed. Drawing its cut again would have kept the old draw and its guess at a log's memory. Such a site now says that its judging rows may have trained.

## Independent rows that seemed to linger

Of 20 sites with independently drawn rows, 4 were refused with 3,000 rows of three categories, and 6 with 300 rows of recurring patterns. A probe was compared with fewer rows from elsewhere than from beside its block,
and a lead among a few probes can be chance. The two numbers are now equal, and the lead must pass a sign test. The two changes were only measured together: none of 720 cuts of independent rows is refused.
The price is in the shortest logs. Of 20 with 300 rows and states of about 4 lines, 4 are refused where 12 were, and with states of 10 lines, 11 where 14 were. With 1,000 or 3,000 rows, no fewer are refused.
