# A gradient shows the rows that an accurate model gets wrong

**Decision:** nothing hides them, and the docs say so. Two cures cost rare faults much, and neither hid a row well. Sums under masks would hide one, and cost 2.4 points at best.

A member's gradient reaches the owner of each part unsummed. We had expected `least_rows` to hide a row in it, as it does in a contribution. It does so only while the model is poor.
A row weighs as much as its error, so the gradient of an accurate classifier is a few rows, however many it was taken on.

`python -m experiments.whole.exposure` plays the owner of a first layer of 512 units, who guesses the rows and directions of one real message. Each cell has the share of 40 messages with a guess
at a cosine above 0.95 to some row, and the median of the best cosines. There are 256 features, and rows that were not in the gradient reach 0.24 to 0.35. With 32 features the shares are much the same.

| Accuracy | Rows | **As it is sent** | Bounded | Blurred by 1 | Blurred by 2 | Four random directions |
| --- | --- | --- | --- | --- | --- | --- |
| 10% | 48 | 0%, 0.64 | 0%, 0.64 | 0%, 0.75 | 0%, 0.78 | 0%, 0.45 |
| 69% | 48 | **12%**, 0.92 | 5%, 0.87 | 0%, 0.83 | 0%, 0.79 | 0%, 0.59 |
| 90% | 48 | **100%**, 1.00 | 22%, 0.90 | 2%, 0.90 | 0%, 0.81 | 2%, 0.77 |
| 90% | 256 | 0%, 0.78 | 0%, 0.74 | 0%, 0.66 | 0%, 0.56 | 0%, 0.50 |
| 99% | 48 | **100%**, 1.00 | 12%, 0.91 | 18%, 0.93 | 0%, 0.83 | 85%, 0.99 |
| 99% | 256 | **100%**, 1.00 | 5%, 0.86 | 5%, 0.89 | 0%, 0.75 | 18%, 0.88 |
| 99% | 1,024 | **15%**, 0.93 | 0%, 0.81 | 0%, 0.77 | 0%, 0.62 | 0%, 0.62 |

The last column stands in for a sketched pass, whose addend reaches a parent in a tree unsummed too. It is no real message, but it shows that those passes have the same weakness.

## With chosen rows

`python -m experiments.whole.exposure chosen` gives the same figures for [chosen rows](chosen-rows.md), with their weights, from a pool six times as large. *Early* is while near misses count for more.

| Accuracy | Rows | In turn | None to spare, early | Chosen, early | Chosen, last | The same, blurred by 1 |
| --- | --- | --- | --- | --- | --- | --- |
| 90.1% | 48 | **100%**, 0.99 | **100%**, 1.00 | 0%, 0.82 | 0%, 0.71 | 0%, 0.72 |
| | 256 | 0%, 0.80 | **2%**, 0.87 | 0%, 0.48 | 0%, 0.42 | 0%, 0.45 |
| | 2,048 | 0%, 0.42 | 0%, 0.47 | 0%, 0.34 | 0%, 0.34 | 0%, 0.34 |
| 98.8% | 48 | **100%**, 1.00 | **100%**, 1.00 | **100%**, 1.00 | **100%**, 1.00 | 0%, 0.89 |
| | 256 | **100%**, 1.00 | **100%**, 1.00 | 0%, 0.84 | **5%**, 0.83 | 0%, 0.69 |
| | 2,048 | 0%, 0.76 | 0%, 0.77 | 0%, 0.47 | 0%, 0.46 | 0%, 0.42 |
| 99.8% | 48 | **100%**, 1.00 | **100%**, 1.00 | **100%**, 1.00 | **100%**, 1.00 | 0%, 0.91 |
| | 256 | **100%**, 1.00 | **98%**, 1.00 | **100%**, 0.99 | **100%**, 0.99 | 0%, 0.88 |
| | 2,048 | **98%**, 0.99 | **100%**, 0.99 | 0%, 0.79 | 0%, 0.77 | 0%, 0.65 |

What matters is how many rows of the pool are wrong. With 5 or fewer a row always showed, with 18 seldom, and with 24 or more never. Choosing therefore hides as well as six times the rows would, and does nothing for a site without spare rows.
A large site at the default of 2,048 rows no longer shows one to this attack.

**What is left is not closed.** A blur of 1 takes every cell under our bar of 0.95, but leaves guesses at 0.9, which is still most of a row. It also makes easy rows loud, so it would pass the test and protect little.
It cost small sites 1.1 points below, and a blur of 2 cost 4.8. Both are over the half point that we would pay.

## The cures

Both change the error at the model's outputs, so they reach every layer. *Bounded*: no row counts for more than the 16th loudest.
*Blurred*: each row's error is also given to 63 others with random weights, which is noise without bias, that many times as long as the error.

These are single runs of the learning simulator, with that hook added. It had 48 sites and 14 models, and an MLP learned eight classes of twelve Gaussian clusters each. Scores are balanced accuracy.

| Sites' rows | As it is sent | Bounded | Blurred by 1 | Blurred by 2 |
| --- | --- | --- | --- | --- |
| 2,000, even classes | 96.2 | 96.2 | 96.3 | 95.9 |
| 100, even classes | 83.4 | 83.1 | 82.3 | **78.6** |
| 2,000, 1% faults | 48.8 | **12.5** | 48.6 | **42.0** |
| The same, drawn by their worths | 76.6 | 76.6 | 76.5 | 77.1 |

The rows that show are the rows that teach. Bounding learned no fault at all, and scored 22.9 when the gradient was scaled back to its length. A blur that passes our test still leaves a cosine of 0.83.
It would also miss a model whose outputs are no single tensor, without a word.

## Masking the first layers would not do

Sums under masks that cancel would hide a member among thirty. Factors do not add up, so a message would take several bits a weight in place of 0.6. That is affordable only for the few weights that touch raw inputs.

But a deeper layer's gradient shows that row's activations, and its owner has the model, so it can search for the row that gives them. `python -m experiments.whole.deeper_exposure` does that in 300 steps of Adam, for a block of 128 by 256 weights.
It has one guess for each of 20 messages, so it understates. Each message is a member's sixth, and is mixed with the error that it carries. Other rows reach 0.43 to 0.69.

| Accuracy | Rows | Layer 1 | Layer 2 | Layer 3 | Layer 4 | The outputs |
| --- | --- | --- | --- | --- | --- | --- |
| 99% | 48 | 75%, 0.99 | **75%**, 1.00 | **70%**, 0.99 | 20%, 0.82 | 0%, 0.50 |
| 99% | 256 | 10%, 0.81 | **25%**, 0.85 | 0%, 0.79 | 0%, 0.49 | 0%, 0.59 |
| 90% | 48 | 0%, 0.80 | **10%**, 0.76 | 0%, 0.64 | 0%, 0.42 | 0%, 0.46 |
| 99% | An exact sum of 4 members' 48 | 40%, 0.89 | 40%, 0.93 | 30%, 0.78 | 5%, 0.52 | 0%, 0.45 |
| 99% | Of 30 members' | 0%, 0.77 | 0%, 0.71 | 0%, 0.60 | 0%, 0.54 | 0%, 0.50 |

So the carried error hides nothing, small groups hide little, and the second and third layers show a row as well as the first. Only a whole cell's sum of nearly every layer would do.
That costs most of the passes, and the owner could no longer bound [one faulty site](one-faulty-site.md), since it needs each member's length. Nothing was built.

## Sums under masks, on the same bytes

Parts along directions that all members share do add up, so masks could hide them. `shared=6` in `experiments/whole/size.py` tries the best case of that.
The strongest directions of the cell's true sum are given for free, nothing is rounded, and a value is charged 6 bits, since a masked one must have room for the sum.

On `gearbox` at a width of 128, with 800 passes and 0.77 bits a weight, that scored **96.07, against 98.48** with each member's own factors. Each is one run on seed 1.
Thirty members' own directions span far more than one shared set. A real protocol would also need a second round in each pass, and another whenever a member fails after masking.
So it would break the promise of 2 points to keep this one, and it is not built.
