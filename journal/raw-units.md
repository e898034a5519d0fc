# Raw units

**Decision:** first and last layers train in standardised coordinates, by means and spreads that
[the fleet decides](bad-data.md), where a check on real rows shows that this suits the model. The commit carries those coordinates, and the scales are folded in once, after the average.

## The problem

A classifier on rpm, °C and Hz scored 23 to 49 on 4 nodes, and now scores 96. No site can standardise for the fleet,
and the final file has to take raw readings in the user's own class, which has no place for a scaler.

## Designs

100 × R², averaged over targets, from single runs of `experiments/structure/raw_units.py` with 16 uneven sites, seed 1, a
commit of 6 bits and no aligning. The made-up readings range from 0 ± 0.002 to 3,000 ± 900, and include 50 ± 0.05.

| Model | Standard rows | Unscaled | Each site's own scales | **The fleet's** | The fleet's, committed raw |
| --- | --- | --- | --- | --- | --- |
| Perceptron | 98.5 | -5e8 | 97.8 | **98.5** | -272 |
| Convolution | 98.5 | -2e8 | 97.9 | **98.6** | -39,000 |
| LSTM | 98.8 | -72,000 | 97.6 | **98.9** | -25 |
| Autoencoder | 95.7 | -1e8 | 95.9 | **95.7** | -4e7 |
| C-MAPSS, an LSTM of 48 units | 83.8 | -0.2 | 82.7 | **86.4** | |
| A year of one turbine's power | 91.3 | 83.0 | 90.2 | **91.2** | |

C-MAPSS's gain over standard rows is one run on 20 held-out engines, and we take it for chance. On seed 2, the perceptron
on raw rows was within 0.3 of standard ones under plain SGD, in a user's own loop, at 64 sites, and with 5% of turns lost
and a fifth each of the sites down, cut off and wiped.

- **Committing raw weights** is the obvious way to keep the final model a plain average, and rounding destroys it: an
  error in a weight is multiplied by a mean of 1,000 spreads. Sending those layers exactly would have to be planned for
  every run, since the plan sees no rows, and a first layer can be most of a model. Folding is linear, so folding the
  average once equals averaging the folded contributions, and costs no bytes.
- **Scaling the rows** would change what a user's loss sees, and needs the same fold. Scaling at the layer also follows
  slices and concatenations, and needs no access to the data.
- **Agreeing on scales before training** would make cut-off sites wait. With weights in standardised coordinates, scales
  may move under them, so sites start from their own and converge.

## Layers that cannot subtract a mean

A padded convolution sees raw zeros at its edges, 1,000 spreads from the mean. A layer without a bias has nowhere to fold
a mean. Both shrink their inputs along the mean's direction, which is linear, but loses most of one feature.

| | Padded | No bias, before a BatchNorm |
| --- | --- | --- |
| Shrinking alone | 91.0 | 91.0 |
| Taps that never meet the padding read in full | **98.6** | |
| The norm's running mean stands in for the bias | | **98.6** |
| Standard rows | 98.5 | 98.6 |

## Targets

A batch does not say what the outputs are compared with, so for the first steps the outputs are a tensor subclass that
reports what it meets in a loss. Each output's gradient is then divided by what its spread adds, or kW would drown the rest.

That failed on real nodes and in no simulation: 90.4 against 99.3, with sites killed and restarted. The check before
training had used up the forward passes in which a restarted site watches its loss, so its gradients were a million times
too large and spoiled the fleet's shared norms. Only backward passes count now, and the same run scores 99.3.

## Prove it, or ask

Scaling at the layer was a guess, and six models showed it wrong with status 0. A rule for each would never end. So a site
compares the model with itself on rows standardised by hand. If one batch gives the same gradient, within 15%, that settles
it in 0.1 to 0.2 s. Otherwise it trains for 256 steps, and then for 1,024. In R² on rows that did not train:

| Model | By hand | Scaled | Raw | Outcome | The fleet, before | Now, or with the remedy |
| --- | --- | --- | --- | --- | --- | --- |
| One network for all signals | 99.7 | 50.2 | 99.1 | Left alone | 67.6 | 99.2 |
| Two heads, summed | 99.3 | 0 | 0 | Refused | -142 | 99.8 |
| A forecast that is fed back | 99.3 | 0 | 0 | Refused | -2,369 | 99.5 |
| The root of squares, by SGD | 99.3 | 0 | 0.2 | Refused | -0.2 | 99.7 |
| Dropout on the inputs | 98.0 | 71.6 | 2.2 | Refused | 74.8 | 99.5 |
| A variational autoencoder | | Same gradient | | Scaled | Refused | 98.9 |

The trials took 2 to 3 s, and 20 s for the recurrent one. Unprepared, they also refused a Gaussian likelihood, a LayerNorm
on the inputs, a forecaster that normalises each window, and a BatchNorm whose epsilon drowns a column in metres. They
passed a padded convolution, a transformer, a quantile loss and a sigmoid times the rated power.

A rule on the readings alone cannot do this: the first row and the third have the same data. Making the trial decide
always would cost every task seconds, and its noise would refuse good ones, so refusal takes a gap of 5 points.

The remedy, `skerry.Standardized`, is two diagonal layers into which the same code folds the scales. A task's loss gets the
inner model and standardised rows, so it is exactly the trial's first column. I had hoped that it would let the search
for targets go. It cannot: a loop of a user's own shows its loss in no other way, and such loops work today.

## A parent's scales

A file that was saved again has no manifest, and trained in raw units: -370,854. Its scales are now measured where the
plan is made, which gives 99.8. The sites cannot do that, since new scales mean new initial weights, and every change is
coded against those. Any scales keep the parent's function, so the fleet replaces them only where a column's unit has changed.

## Costs

Rows that are about standard change nothing, bit for bit. The limits are smooth, so that two sites near one cannot take
different sides.

At first the initial digest left the scales out, and a test that damages the initial file got two final models. It now
skips only scales that change nothing.
