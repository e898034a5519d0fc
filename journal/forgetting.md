# Keeping a class that has no rows this month

**The problem.** In next month's run a fault that occurred nowhere fell from a recall of 95% to 0%, and the run reported a gain. Every row says that the class is not there,
so cross-entropy pushes it down, and the shared layers drift. Local training does it in a few hundred steps, and the passes by themselves in 30.

**The rigs** are in `experiments/forgetting`. `designs.py` trains one site that has all rows. Month one lacks the last class; month two has it, and lacks two others. `months.py` runs a simulated fleet.
Every figure is one seed, and a single class's recall moves by 1 to 3 points between runs. `faults` is an MLP with faults at 0.3%, `gearbox` a residual net, and `vibration` a convolutional net with BatchNorm.

## Designs

Each cell has the mean recall of the two absent classes, of the other old ones, and of the new one.

| Design | `faults` | `turbine` | `gearbox` | `vibration` |
| --- | --- | --- | --- | --- |
| The parent | 94, 97, 0 | 93, 93, 0 | 71, 67, 0 | 93, 88, 0 |
| If the classes still had rows | 95, 96, 96 | 94, 94, 92 | 79, 79, 74 | 92, 90, 92 |
| Plain training | 0, 96, 95 | 0, 94, 92 | 2, 79, 75 | 0, 93, 94 |
| Absent classes out of the softmax | 0, 97, 93 | 26, 94, 91 | 27, 80, 75 | 15, 92, 93 |
| That, and an anchor to the parent's weights | 98, 98, 54 | 94, 93, 73 | 53, 78, 58 | 41, 92, 92 |
| That, and the parent's odds on real rows instead | 94, 98, 90 | 92, 94, 82 | 65, 79, 71 | 46, 92, 91 |
| Replay of 64 stored rows | 82, 97, 96 | 52, 94, 93 | 29, 79, 72 | 20, 88, 89 |
| Made rows alone | 92, 97, 94 | 84, 94, 91 | 72, 78, 66 | 41, 78, 77 |
| **Shipped:** made rows and real ones | 95, 98, 89 | 94, 93, 90 | 74, 77, 69 | 85, 89, 90 |

Replay was the favourite, and lost: a model learns 64 rows by heart. It also needs state from last month, which a new site, a retired one and a parent from elsewhere do not have. More stored rows were not tried.
The replay in `vibration` ran BatchNorm in eval mode, which by itself does harm (below).

## What each part gains

| Change | By itself |
| --- | --- |
| Start made rows only from rows that the parent gets right | The new class: 90.6 to 92.7 in `turbine`, 66 to 69 in `gearbox` |
| Move them in the ways in which real rows differ | Absent classes: 84 to 91 in `turbine`. Nothing in the others, so half of the rows do |
| BatchNorm's gradient goes by real rows, not by running statistics | `vibration`: absent 41 to 61, and the others 78 to 91. The starting rows changed in the same trial |
| Aim one logit above the parent | `vibration`: 84 to 86 |
| Hold the odds from both sides, where a class has no rows | `vibration`: 86 to 88, and the others gain 1. `gearbox`: the others gain 2.5 |
| Real rows pull back by the parent's chance | `flags` in a fleet: 61 to 76, from a parent's 78. We had deleted this, since the four workloads above did not need it |
| Bound the added gradient by the task's | A new class in a short run with embeddings: 80 to 90, against 96.5 in plain training |
| Loosen that bound where the task's gradient is mostly a push against the class | A fault that looks like another: 33 to 66, from 73 |
| No bound in the passes | `faults` in a fleet, after three months: 88 to 95 |

What failed:

- **A tighter bound, by the mean length of the task's gradient.** It gave that new class 94, but rare faults fell by 5 points each month, from 94 to 77 in three.
- **Steering the bound by how far the model lags on made rows.** It fits those well while it loses real ones: 77 after one month.
- **Steering the lift by the error on real rows.** That error is about one logit in every workload.
- **Starting from noise with the real rows' covariance:** 52 against 66 in `vibration`.
- **For `vibration`:** fresher made rows, rows on which the two models disagree most, a shift of the logits, and more weight all lie on one line. Four points of the absent classes cost one of the others. An anchor adds nothing.

## In fleets

| Fleet | The parent | Plain | Shipped | The new class: plain, shipped |
| --- | --- | --- | --- | --- |
| `faults`, 4 sites; one class absent, and one 40 times rarer | 93, 94 | 0, 14 | 94, 97 | 89.5, 86 |
| The same, two months later | | | 94, 96 | 92 with keeping |
| `flags`, 8 sites, with a bound in the passes | 74, 82 | 0, 0 | 75, 82 | None |
| `turbine`, 96 sites, 200 steps and no passes | 84, 89 | 61, 76 | 89, 93 | 84, 72 |
| `faults`, 96 sites, 160 steps and no passes, with half the pull | 90, 90 | Not run | 89, 91 | 90 with keeping |
| `vibration`, 8 sites, with the tighter bound and no pull | 86, 59 | Not run | 87, 49 | 84 with keeping |

## Which classes

A site cannot go by its own rows. In a skewed fleet it lacks most classes, and would hold them all to the parent. So sites gossip their counts, which covers retired and absent sites with no more rules.
A class that has only become rarer shows in the parent's chances, which add up to more rows than there are. That needs nothing from last month's manifest.

The gradient is added after the task's or the loop's, from a private copy of the model. Mixing made rows into the batch would be cheaper, but breaks a loop that reshapes its batches, or reads a layer's activations.

## Quantities that passed for flags

A sigmoid output with targets between 0 and 0.45 read as a flag that is never up, so it was held to the parent. Where the curve had changed, month two ended at an R² of 59 on one site, against 100 without keeping. On four real nodes `verify` passed such a model.
Flags may be smoothed or mixed, so 0 and 1 cannot be asked of them. But one batch of them has at most five values, and keeping now ends at the first that has more. Batches of five targets or fewer cannot show that.

Whole-number weights, a mask or a turbine's number after the labels passed for the labels too. Nearly all classes then seemed absent, and a month whose classes had moved lost 2 to 3 points of 99.
So keeping ends, and says so, if another tensor that the model does not get fits its outputs nearly as well as the last. Taking the better fit instead was not tried: a mask of zeros fits rare faults as well as their labels.

## What that first design cost

- A step takes 3 to 8 times as long in these small models while a class is scarce. `plan` does not count that.
- A new class is learned 2 to 6 points less well, and more in very short runs. `gearbox` loses 2 of its 12 points of gain, and `vibration` nearly all of its 4.
- `vibration` misses the 5 points, by up to 5 more.
- Where a tenth of the healthy rows had drifted into an absent fault's region, the false alarms still went: 96.7 to 99.8% of healthy rows were right.
- A loop that gives no `loss` keeps the bound in the passes too.

In `alarms`, a GRU over embeddings, the absent classes went from 96 to 95 where plain training left 1, and the new class cost nothing.

Commits c2358b2, 2667bb0 and c609f4b. Tests: `tests/learning/test_retention.py` and `tests/rehearsal/test_absent_faults.py`.

## A target that varies is never scarce

Telling flags from quantities by a batch's values cannot work in small batches, nor for a few set points in batches of any size. So the census no longer rounds labels.
A row counts for a column wherever its label is above the least that the column has had. Smoothing and mixing leave an absent flag at that least value, and a quantity does not stay there.
The loss does not decide: cross-entropy is usual for shares, and a squared error fits flags too. A declared `loss = "quantities"` turns keeping off. A target that is constant all month still looks like an absent flag.

## Why the convolutional net forgot

On real rows of an absent class, the child's log odds were about 0.7 times the parent's, less a half. Its false alarms for that class fell too, so the whole class had sunk. There were three causes:

- The pull on real rows held the odds from both sides, and so undid what the made rows lifted. Three times as much of it lost 14 points where the usual pull lost 6.
- Old classes' rows that the parent gets wrong were left free to push the class down. Those faint rows are the most like it. Now only the rows of a class that the parent has not learned are free.
- The child learned 256 made rows by heart.

The short rig is the test's: 400 steps and then 200, with three parents and pairs of absent classes. Means move by about 2 points between runs, and the new class by 3.

| Change, by itself unless it says so | Absent classes, against the parent | Old ones (parent 76.2, plain 82.6) | The new one (plain 71.5) |
| --- | --- | --- | --- |
| If the classes still had rows | +3.3 | 78.3 | 71.5 |
| The first design | -10.1 | 77.5 | 67.1 |
| Pull only upwards | -4.9 | 76.6 | 66.3 |
| Hold all rows of old classes | -7.4 | 77.0 | 63.3 |
| Both | +0.1 | 75.8 | 66.6 |
| 32 made rows a step, for 16 | -5.5 | 77.8 | 65.2 |
| Use each twice, for eight times | -4.3 | 76.3 | 66.9 |
| The first two, 32 rows used four times, half the weight, and a bound of 0.5 | +1.4 | 76.0 | 69.2 |
| **Shipped:** that, with made rows up to twice as sure, and the pull whole at half a logit | +2.8 | 76.3 | 63.2 |

The surer rows gain about 3 points in the long `vibration` run. Without the stiffer pull, half the weight loses 5 to 7 points of a flag that looks like another; with it, 0 to 3.

On four other parents and pairs, which nothing was tuned on, absent classes went from -10.5 to -3.1, the worst of eight from -16 to -7, old classes from 77.9 to 75.9, and the new one from 73.2 to 73.5.
With their rows still there, the worst lost 7 too. The four workloads above now give 95, 98, 90; 94, 93, 91; 77, 77, 67; and 88, 89, 92. In three runs of `vibration`, a class lost 1 to 6 points.

What failed, in the short rig:

| Option | Result |
| --- | --- |
| A third of the rate, or a quarter for normalised layers | Nothing is forgotten, but the new class has 32 to 35 |
| No decay of normalised layers | Gains 2, and costs the new class 6 |
| Matching hidden layers on made rows | Gained 4 in one long run, and nothing once made rows were surer |
| Aiming above the parent on real rows, or stretching its odds | Gains 5 to 11, and costs old classes 1 to 4. It would add up from month to month |
| Moves that work from many rows, moves put on other rows, or blends as starting rows | 3 to 8 worse |
| Noise while making rows, or fading the starting row | Nothing beyond chance |

What remains:

- The passes can take a few points of an absent class, and that adds up. In `faults` on four sites it went from 92.9 to 91.8, 87.8 and 87.5 in three months, all in the passes, while the new class had 93 to 97.
  In that second month the first design's correction had 88.8, but was not sealed. Twice the weight in the passes gave 87.0, four times throughout 90.5, and less sure made rows 91.6, each in one run.
- In `flags` on eight sites, two absent flags went from 78.9 and 87.5 to 79.9 and 86.1 in the average, and to 73.2 and 79.3 in the passes. The first design was not measured on this parent, so half the weight may be why.
- A new class is still learned more slowly. With embeddings it has 93.6 in three seeds, for 90.4 before and 96.5 in plain training. A bound of 0.3 gave no more.
- A step of the tests' small MLP takes 3.9 ms, for 3.7 before and 0.5 without keeping. A profile shows no one cause. A task pays that once an update, however many batches it has, and a loop at every `step()`.

## The weight in the passes

Half the weight was only part of why the passes lost absent flags: the first design loses 5.5 points of one too. The added gradient now counts four times in the passes. Each figure is one run, from the same parent.

| | Two absent flags, on eight sites | Balanced accuracy there | `faults` on four sites: the absent class, and the new one |
| --- | --- | --- | --- |
| The parent | 78.9, 87.5 | 84.0 | 92.9, 0 |
| The first design | 73.4, 84.5 | 84.8 | |
| Half its weight | 73.2, 79.3 | 84.6 | 91.8, 93.0 |
| **Shipped:** that, times 4 in the passes | 80.6, 88.7 | 85.9 | 92.8, 94.2 |

After only 64 steps of training, the passes lost about 1 point even at half the weight. No other factor was tried, nor a third month. The flags took sketched passes, and whole passes were not compared.

Four further months of `faults` on four sites, without two classes, show that the loss no longer adds up. They went from 92.9 and 95.5 to 93.1 and 95.1, 92.6 and 95.3, 93.4 and 96.1, and 93.9 and 96.6.
The passes took at most 1.5 points of what the average had above the parent, and in the last two months the average shipped. In the first they cost the new class 5. That was before the next section's change, which leaves the passes' weights alone.

## A weak start, and a stronger end

A step's bound is a share of the task's gradient, which is longest while the new class is being learned. So keeping pressed hardest when it cost most. In 511a13d the bound grows from 0 over 200 steps, to 0.75, and the weight in a step is doubled.
The part that defends a class under attack is there from the first step. Checkpoints hold the count, so a restart does not begin weakly again.

The short rig here has one parent and three pairs of absent classes. The embeddings are the tests', in three seeds, where plain training gives 96.5.

| | Short rig: absent classes against the parent, mean and worst | Old, new | Embeddings: the new class | `vibration`: absent (parent 94.1, 92.5), old, new |
| --- | --- | --- | --- | --- |
| If the classes still had rows | +3.0, -4 | 78.0, 73.1 | 95.4 | 92.9, 91.3; 90.3; 91.2 in three runs |
| Before | +1.5, -4 | 75.1, 68.0 | 93.5 | 87.7, 87.3; 89.0; 91.6 |
| The weak start | -1.0, -8 | 75.4, 69.8 | 95.1 | 89.3, 87.6; 88.9; 91.0 |
| That, and a bound of 0.75 | -0.4, -7 | 74.6, 67.9 | 94.6 | |
| **Shipped:** that, and twice the weight | +4.3, -1 | 73.7, 67.4 | 94.4 | 91.1, 90.4; 88.2; 89.5 |
| The weak start, a bound of 1, three times the weight | | | | 91.7, 91.0; 87.9; 89.0 |

The other workloads now give 95, 98, 91 (`faults`); 94, 93, 90 (`turbine`); and 77, 77, 71 (`gearbox`). The constants were chosen on these runs.
On a fresh parent and four other pairs, absent classes went from 0.0 to +3.1, the worst from -10 to -8, old ones from 74.9 to 74.4, and the new one from 68.7 to 66.5. With their rows still there, that worst class lost 6, and the others had 78.9 and 74.5.

What gained nothing off that line, with the weak start, in `vibration`: 16 short steps to make a row (89.3, 88.9; 88.3), each made row used once (91.1, 88.2; 88.2), and a lift of 2 (89.3, 88.6; 88.6).
Taking out of the added gradient what opposes the task's gave the embeddings' new class 0.4, and cost the absent ones 0.7.

So what is left is a price, and no bug. Every design trades absent classes against the others, and real rows of them cost a new class a part of it too. We pay it on the side that has rows, since the scorecard can see only that side.
