# Members choose their rows between visits

**Decision:** after each visit, a member scores six times as many rows as it took, with the view that it still holds. It draws the next visit's rows by their errors, and weights undo that choice.
For a classifier they undo only a quarter of it at first, and all of it by the end. A row that is missed by far always counts as it would unchosen. This replaces [strata](rare-rows-in-passes.md).

## The problem

At 50M parameters a member has time for a few thousand rows in a visit, of the millions that it holds. Once the model is good, a few percent of those make nearly all of the gradient. Meanwhile the member is idle for 95% of the merge.
An earlier study gained 1.4 points at 4M by drawing rows by their errors and undoing a quarter of the bias. It had no wrong labels, which such a rule favours.

## Which rule

Each figure is one run of [the twin](size.md#the-twin) on seed 1. It is `gearbox` at 0.63M parameters, with 72 rows a visit, a pool of 432, and nothing rounded. Differences of 0.2 may be chance.
*Undone* is the power of its chance by which a row's weight is divided. A *far* miss has a loss above that of a blind guess.

| Rule | Sound rows | 5% of labels are wrong, for good | 5% of sites have flipped sensors |
| --- | --- | --- | --- |
| Rows in turn | 97.41 | 96.74 | 97.25 |
| All undone | 98.03 | 97.25 | |
| Half undone | | 97.07 | |
| A quarter undone, as in the earlier study | 98.69 | 96.98 | |
| The same, drawn by the root of the loss | 98.54 | | |
| By the root, with nothing undone at first and all by the end | 98.56 | 96.81 | |
| A quarter undone, and all for far misses | 98.69 | 97.78 | 98.48 |
| **The same, with all undone by the end** | **98.60** | **97.63** | |

- Half of the gain is less noise, and half is the bias itself, which works like a focal loss.
- Wrong labels take nearly all of the earlier rule's gain. A wrong row is a far miss, so undoing those in full wins it back. Such a row stays wrong and is drawn in every lap, which wastes a draw and does no harm.
- We expected a wrong row's large loss to be the danger, and so draw by the chance that its label missed, which is at most 1. That matters little on sound rows.
- We gave up about 0.1 to end unbiased. The last passes then aim at the user's own loss, and each site counts by its share, whether or not it had rows to choose from.
- A blind guess among two classes is no far miss. So the product's bound is a chance of one in forty, whatever the number of classes. That is the value that was measured.

Regressions are different. On `loads`, at the same size:

| Rule | Sound rows | 5% of targets are wrong |
| --- | --- | --- |
| Rows in turn | 93.53 | 92.06 |
| **All undone** | **93.85** | **92.85** |
| Nothing undone at first, and all by the end | 93.95 | 91.72 |
| A quarter undone, and all for far misses | | 92.69 |

A bias gains next to nothing on sound rows, and would move a regression away from the mean wherever its noise is lopsided. So quantities get none. Neither do flags, which were not measured.

## On the shipped code

These are single runs of the learning simulator on seed 811, which nothing was tuned on, from the initial weights and with 5% of the sites dead. [The study of size](size.md#on-the-shipped-code) has the commands.

| | Before | All undone | As shipped |
| --- | --- | --- | --- |
| `gearbox`, 1.1M parameters, 600 sites, 128 rows a visit | 94.19 | | **97.40** |
| `experiments/size/small_pumps.py`, 300 sites in cells of 16, 256 rows: accuracy | 99.87 | 99.88 | 99.90 |
| Its balanced accuracy | 95.71 | 95.64 | **96.69** |
| Its withheld loss | 0.0057 | 0.0056 | 0.0039 |
| Gradients that owners cut back as too long | 413 | 40 | 36 |

On `gearbox` the decay also rose sooner, as is explained under Cost, and that may be a part of the gain. That run was resumed once.
`pumps` had strata before, so choosing does what they did, and the bias adds a point on rare faults. We had feared the opposite, since a fault that is not yet learned is a far miss.

Eight real nodes ran a task with 2% of faults and 5% of its labels shuffled. Faults made 2% of each site's first pass and 6 to 9% of the later ones, also at a site that was killed and restarted. `verify` passed. That run had no control.

## Where it is off

- A site needs half as many rows again as a pass takes. So `gearbox` and `wakes`, whose sites give all their rows in each visit, gain nothing. Nor would `provinces` or `echoes` at their small sites, and neither was run.
- A task's own loss may compare the rows of a batch, and gives a row's loss only by a call for each. BatchNorm's statistics must be those of all rows. The keeper of a parent's classes counts the classes in its batches.
- A model may mix its rows by hand. So the eight worst rows are scored again in other company, and nothing is chosen unless their losses are the same.

## Cost

Scoring takes about as long as two gradients. It happens while other cells visit, and stops after the time of three gradients, or of one in a fleet of one or two cells. With one cell that time is added to each visit.
The loss on chosen rows says nothing of overfitting, so the pool's mean loss steers the decay in its place. Hard rows recur more often, so the decay rises sooner.

## Left to do

- Runs from a parent, and tasks with a loss of their own. A contract that states that the loss is a mean over rows would allow the latter.
- The bias gained more than the lower noise did. It could be applied as plain weights at sites that have no rows to spare.

**Test.** `tests/learning/whole/test_choosing.py`.
