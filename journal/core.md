# The core: train together only what gossip can carry

**Decision:** each wide hidden layer trains only its first units (`learning/core.py`). The core
has one weight for every 30 bytes of gossip: 23% of the reference model at a budget of 5 models.

Figures are merged accuracy on `turbine`, seed 0, from single runs in `experiments/learning/results.txt`. Differences under
0.3 are noise.

## The problem

600 real sites ended 2.9 points short. They were half as far from each other as from the start, and their own losses had
fallen to 0.05. [No rate, regulariser or momentum helped](optimizer.md), so we concluded that only more bytes would.

That was wrong, and our own results showed it. A narrow model had never drifted, and an earlier trial had found that a narrow
model trained centrally scores what the wide one does. We had always compared the two at equal *rank*. At equal *bytes*,
which buy about 60,000 values a round, the narrow one wins (`stacked.py`, 96 sites; centralized 94.6):

| Hidden units | Ranks | Drift of the middle layer | Accuracy |
| --- | --- | --- | --- |
| 1,024 and 896: the whole model | 20, 16, 6 | 0.80 | 93.1 |
| **384 and 320** | 50, 45, whole | 0.06 | **94.1** |
| 256 and 192 | 70, 70, whole | 0.01 | 94.1 |
| 192 and 128 | Whole | 0.01 | 93.9 |
| 128 and 96 | Whole | 0.01 | 93.7 |

With 600 sites, the last two rows scored 94.6 and 94.4, against 95.8 centralized. A site with spare width learns its own
rows in directions that no sketch reaches. Its loss is then zero, and it stops teaching the others.

## How to make a wide model act as a narrow one

The final file must load into the user's model, so the width is not ours to change. Each option trains 44,000 values of
the wide model, which gossip carries whole, unless shown.

| What trains | Accuracy |
| --- | --- |
| **The same units throughout, with the other weights left as they are** | **93.9** |
| The same, with the other weights set to zero | 93.8 |
| Whole rows, with every input: 120,000 values, and a rank of 32 in the middle layer | 93.9 |
| A random subspace on each side of each matrix, at two rates | 91.8, 91.9 |
| Other units, or another subspace, in each eighth of the run | 91.2, 91.2 |

We expected the untrained units to be noise that must be silenced, which would have needed the model's true graph and
could ruin a model if we read that wrong. They do no harm. So nothing is removed, and a guess from the layers' widths and
order seemed enough. [It was not](tracing.md). We had hoped for the random subspace, which needs no guess at all, but a unit that cannot move by itself
learns poor features. Taking turns loses even with a free average at each change.

## How large

The shipped code in `simulate.py`, 32 sites:

| Bytes of gossip for each weight of the core | 1.8 models of gossip | 0.88 | 0.45 |
| --- | --- | --- | --- |
| 15 | 92.2 | 91.7 | |
| **30** | **92.4** | **92.2** | 91.6 |
| 60 | 92.2 | 91.9 | |

The optimum is flat, and follows the bytes. Without a core, 16 sites had lost 1.7 points on half the gossip and 4.6 on a
quarter; now 32 lose 0.2 and 0.7. No layer is cut below 128 units.

## The last stretch buys no accuracy

Letting every weight train in the last 0, 3% and 12% of the run gave 92.4, 92.4 and 92.3. At first we kept 3% because of the rule
that the merge carries most of the bytes. Weights that never moved cost the merge nothing, so it would shrink to a fraction
of gossip. Without that rule, merging the core alone would be the better design: the same accuracy in a far shorter window.
The stretch also wrecked models on raw readings, so it is gone.

## Elsewhere

| | Whole model | Core |
| --- | --- | --- |
| `turbine`, 32 sites, the task's own SGD with momentum | 91.1 | 91.4 |
| `vibration`, 16 sites, while BatchNorm was still the limit | 67.8 | 67.3 |
| `alarms`, 16 sites, balanced accuracy on seeds 0 and 1 | 81.7, 66.7 | 86.9, 71.5 |
| The same, with the first 27 of the embedding's 128 columns as its core | | **88.0, 75.7** |

A whole table had a drift above 1 for most of the run, and 0.06 at the end with a core. Tables keep at least 32 columns.
`places`, which we did not tune on, fell by 2 to 3 points over this and the other changes of the same day.

On real nodes the gap at 600 sites fell from 2.9 points to between 1.2 and 1.6; see [accuracy](../docs/accuracy.md).

A task that needs all of its width will lose by this, and we have none to measure that on. `core = false` under `[gossip]`
is for that case. An optimizer other than ours has its steps outside the core undone, so a user's own loop gains too.
At first we blanked its gradients, as in the table's first row; [that erased weights](assumptions.md#pytorch).
