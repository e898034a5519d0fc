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

## Own losses, BatchNorm and small sites

At first all three went without, and so did runs from a parent. Those needed nothing new, once [kept rows](kept-rows.md) were ordinary rows.

**Near misses count alike at every site.** At first their weight went by the chance in the site's own pool. A site with no rows or no time to spare then gave its near misses up to four times less than others did, which changed its share.
The weight now goes by the chance that a row would have in a full pool, also if every row is taken. On a small `gearbox` whose sites give all their rows, that scored 98.55 for 98.54. So it is fair, and gains nothing there.

**An own loss** gives no row's loss, so the error comes from the contract's outputs and targets. Any error will do, since weights undo the choice.

| How to apply the weights | Verdict |
| --- | --- |
| A hook on the model's outputs, as for the default loss | The loss may call any part of the model, or add terms that the hook misses |
| One call for each row | Far too slow |
| Working out a weighted mean's hidden weights from a few calls | It would cover class weights, but guesses what the code means |
| **One call for each weight,** rounded at random to a power of 2 | About five calls for a batch. It is exact for any mean over rows, with any penalty added |

Each visit checks that the groups' losses add up to the batch's within 2%. If not, as for a root or torch's class weights, rows are taken in turn. Near misses get no extra weight, and half of the draws stay uniform, since the loss may have terms that the errors say nothing of.

**BatchNorm** runs on the fleet's statistics, so its gradient needed nothing. The statistics are measured on one more batch, of rows in turn.

| Single runs on seed 7 | In turn | Chosen |
| --- | --- | --- |
| Simulated: an own loss, BatchNorm, 3% of faults, 5% of labels shuffled, and a flipped sensor at one site of eight. Balanced accuracy | 87.9 | 89.4 |
| Simulated: `echoes` with 40 classes and 32 sites. Accuracy, and balanced | 72.0, 37.5 | 72.3, 38.7 |
| [The small twin](finding-the-rate.md): `gearbox` with 5% of its labels shuffled for good | 93.3 | 94.9 |
| The same with half of the sensors flipped at one site of 16 | 92.7 | 94.8 |
| `provinces` in that twin, on seed 1, with its rows dealt evenly | 83.1, 57.6 | 84.6, 62.8 |

Both long tails gain, but by far too little to close their gaps. At 600 sites they get sketched passes, which choose no rows.

The first of those tasks also ran on eight real nodes, of which two were slowed and two were killed once. In a longer run of it, faults rose from 3% of each site's rows to 6%, and the slow sites took a quarter as many rows.
**That fleet showed no gain:** it scored 88.5 after 280 passes, and 0.13.0 scored 90.3 after 321, with the same withheld loss. Its model is so small that five calls take far longer than one, and the machine was crowded.

## Cost

Scoring takes about as long as two gradients. It happens while other cells visit, and stops after the time of three gradients, or of one in a fleet of one or two cells. With one cell that time is added to each visit.
The loss on chosen rows says nothing of overfitting, so the pool's mean loss steers the decay in its place. Hard rows recur more often, so the decay rises sooner.

## Left to do

- Tasks that predict `Other()`, and torch's class weights, still take their rows in turn.
- A quick machine takes no more rows than the plan's limit, even if it has time to.

**Test.** `tests/passes/whole/test_choosing.py`.
