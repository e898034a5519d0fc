# Proving that a correction gains

**Decision:** one paired test (`Withheld.improves`). The evidence is the candidate's lead over the average in standard errors, with one added for a
lower loss and one taken off for a higher. It must pass 24 / √rows, or 3 if that is less.
[Other rows now judge](bug-02-the-seal-judges-on-its-own-pick.md), and 24 has become 16.

## The problem

Three runs of 4 sites and 622 rows ended 1.8 to 4.0 points below their average. The closing picks the best of some 40 judged passes on 24 withheld rows, and the seal
asked those same rows only for a lower loss and no more errors. A model that has learned its rows by heart is surer of everything, so 24 rows that hold none of its
mistakes show a loss that has fallen by 63%. The [five rules](last-guard.md) of that time had each been added for one bad run.

## The samples

`experiments/seal/record.py` runs the learning simulator, with each cell's gradient pooled, and keeps each withheld row's loss and error. `rules.py` tries rules on that.
A bad draw is too rare to wait for. So 100 runs of `zoo.py`, at 3 to 7 sites, also keep 10,000 held-out rows' scores after every judged pass. Each then gives 200 samples:
withheld rows are drawn anew, the shipped judge picks a pass by them, and the rule is asked on the same rows. The 200 share one course of passes, so they are not independent.

```sh
python -m experiments.seal.record FOLDER "zoo=mix,rare,curve,mnist sites=6 seed=1,2 steps=192 budget=12 align.pooled=true"
python -m experiments.seal.rules FOLDER
```

A cell has the percentage of samples that ship a loss of over 0.6 point, and the mean gain in points. The last column is 44 runs whose loss is adjusted for each site's classes:
`tiny`, `turbine`, `vibration`, `alarms` and their narrow forms, at 6 to 32 sites, some with dead ones.

| Rule | Under 40 withheld rows (4,800) | 40 to 150 (9,600) | More (5,600) | Adjusted (44) |
| --- | --- | --- | --- | --- |
| Knowing the truth | 0, 0.54 | 0, 2.63 | 0, 5.41 | 0, 2.06 |
| A lower loss | 9.9, 0.33 | 2.8, 2.58 | 0.4, 5.40 | 9.1, 1.93 |
| The five rules | 8.3, 0.31 | 2.6, 2.46 | 0.4, 5.35 | 2.3, 1.82 |
| The loss, by 2 standard errors | 1.9, 0.01 | 0.6, 1.81 | 0.0, 5.09 | 0, 1.38 |
| Errors, by 1 | 3.6, 0.12 | 1.2, 2.03 | 0.2, 5.15 | 6.8, 1.91 |
| Errors, by 2 | 0.3, 0.01 | 0.2, 1.23 | 0.0, 4.63 | 0, 1.24 |
| The loss, with a site as one observation, by 1.5 | 2.7, 0.05 | 0.8, 0.87 | 0.1, 1.75 | 4.6, 1.95 |
| Errors plus loss, both in standard errors, by 30 / √rows | 0.0, 0.00 | 0.4, 1.74 | 0.2, 5.32 | 0, 1.27 |
| Errors plus the sign of the loss, by 16 / √rows | 0.3, 0.02 | 1.1, 2.03 | 0.4, 5.35 | 4.6, 1.93 |
| **The same by 24 / √rows** | 0.3, 0.01 | 0.2, 1.56 | 0.3, 5.27 | 0, 1.38 |

The constants were chosen on about half of these samples. No rule is free: **with 40 to 150 withheld rows this one gives up 0.9 point more than the five rules, and refuses 24% of the
gains above 5 points.** With more rows it refused none of those. **Among the adjusted runs it refused one of seven: 3.0 points of accuracy and 25.9 of balanced accuracy on the narrow `alarms`,**
which the five rules shipped. Few withheld rows are faults there, so a loss 63% lower was only 1.7 standard errors. Adding the share saved, or its square, to the evidence just rescues that run, and makes harm four to
seven times as likely under 40 rows. The full `alarms`, at 42% and 1.1, lost 1.9 of balanced accuracy, which the five rules shipped too.

- **The bar falls with the rows** because the harm of a wrong choice does. A fixed bar of 2 throws away 0.7 point in fleets that are hardly ever harmed. At 8,192 rows, a candidate
  with a lower loss may trail by 0.7 standard errors, which is about 0.2 point.
- **The loss counts for one standard error and no more.** Adding both in full scores about the same here. But then a far lower loss outvotes clearly more errors, and one wild reading
  among the withheld rows wipes out the loss's part.
- **Where errors are not the aim, the lead is in the loss,** over up to 32 parts of a site's rows, or over a loop's batches. That is so for a headline that is no sum of errors, and for a loss
  whose outputs cannot be read. One observation a site is too weak, as the table shows.
- **An adjusted loss counts a site as 4 rows,** since no number of its rows shows the classes that it lacks. Up to 16 sites the bar is then 3, which is the loss by 2. The three adjusted runs of `tiny` that would have lost
  0.7 to 1.3 points had 1.5 to 1.9, and so did real gains of 0.3 and 0.8. Nothing was measured between 32 and 600 sites.

## On real nodes

| Run | Average | Final |
| --- | --- | --- |
| `python -m audit siege knocking knocking-bare --seed 8233`, which had lost 1.8 to 4.0 | 79.1, 79.9, 79.9 | The same: none sealed |
| `knocking` on the fresh seeds 9202 to 9206 | 79.3 to 81.2 | The same: none sealed |
| `finish-on-one-side`, seed 7101 | 80.6 | 84.4 |
| The same on the fresh seeds 9401 to 9404 | 82.5, 83.4, 82.7, 83.2 | 86.6 on 9402, and none sealed on the others |
| `places`, 6 sites, 256 steps, seed 9301 | 43.9 | 69.0 |
| Simulated on that seed, at 16 sites and 192 steps: `gearbox`, `wakes` | 13.3, 22.8 | 32.1, 62.0 |

`knocking` on seed 9201 and `finish-on-one-side` on 7101 failed while the machine's load was 2,000 on 32 cores. Both were still making passes when the audit's 240 s ran out, so they never came to the seal.
The table has a second run of 7101, once the load had fallen.

## Small fleets against the other ways

Simulated with a budget of 5 models: `task=vibration sites=16 seed=1 steps=1024 budget=5`, and the same with `align.on=false`. `turbine` took 512 steps, and pooled its gradients. `edf8ae2` ran its own
simulator with its planner's split for `vibration`: `gossip=1.7 align.models=1.8 align.most_passes=285 align.commit_bits=3.9`. Balanced accuracy is in brackets.

| | Seed | Average | Final | `align = false` | `edf8ae2` |
| --- | --- | --- | --- | --- | --- |
| `vibration`, 16 sites | 1 | 72.9 | 74.7 | 74.6 | 74.6 |
| | 2 | 71.9 | **73.3** | 73.7 | **74.0** |
| `alarms`, 16 sites | 1 | 98.1 (83.9) | 98.1 (83.9) | 97.9 (81.7) | 98.0 (82.2) |
| | 2 | 97.2 (75.9) | 98.1 (85.4) | 97.4 (77.1) | 97.8 (81.3) |
| `turbine`, 6 sites | 1, 2 | 57.9, 74.4 | 57.9, 74.4 | 58.0, 74.8 | |
| `turbine`, 12 sites | 1, 2 | 74.2, 85.8 | 74.0, 85.8 | 73.8, 85.9 | |

Seed 1 was among the samples, and its finals for `vibration` and `turbine` come from applying the rule to their records. Seed 2 was not used.

The planner's split stays. More than twice the gossip gives `vibration` 1.7 and 1.8 points, where the passes give 1.7 and 1.3, and the others 0.4 or less. And the merge must keep more than half of the bytes, so gossip
could grow by only about a quarter. **`vibration` on seed 2 ends 0.7 below `edf8ae2`.** Both start from 71.9, and there the passes go too far: half of today's correction scores 74.8. It also passed narrowly,
at 2.1 standard errors, and a refusal would have left it 1.8 below `align = false`. So that can happen on other seeds.

## Shrinking the correction

I expected a share of the correction to be the safe middle, since harm grows as its square. It is not, because weight decay takes the passes far from the average, and the line between
them has hills. On the narrow `alarms`, three quarters of a correction lost 4.7 points where all of it gained 3.0. On a regression, a quarter lost 1.9 where all gained 9.0.

Half of it as one more candidate, taken if its withheld loss is lower, gained 0.08 point on average in 45 adjusted runs and nothing in 173 others. It would have given `vibration` 1.6 more on seed 2.
It needs a pass of its own, and was not built.

## What remains

- The rows that pick the pass still judge it. Halving 24 rows to part the two would leave nothing to judge by, and was not tried.
- Balanced accuracy and F1 have no paired standard error, which would take sums of squares for each class. With many rows a lower loss decides, even if such a headline falls.
- A loop whose outputs cannot be read, with one withheld batch at each of two to four sites, has too few observations to pass unless they hold well over 100 rows.
