# The arithmetic of aligning

A plain average of sites that gossiped in pairs ends up to 40 points below centralized training. A first study showed that
a few hundred all-site sums of low-rank gradients win much of that back, but it chose the rate, the rows and the loss for
each task by its held-out score, and took two sums for a step. This entry records how the passes came to need no settings.
It describes commit edf8ae2, where all sites made every pass from a preview. [Turns](turns.md) came next.

Every figure is held-out accuracy from **one run**, and repeats of `provinces` differ by about a point. Unless a row says
otherwise, there are 256 passes. Three rigs were used, and their figures do not compare with each other:

- **Pooled:** one process, no rounding, 6 values for each weight over all passes. `experiments/align/steps.py` is what is kept
  of it. "Draft" is an earlier, wider `provinces` with 1,000 classes.
- **Simulated:** `python -m skerry.learning.simulate "task=... align.models=1.8 align.settings.NAME=..."`, with the shipped code
  and its real bytes. The defaults moved during the work, so compare only within a row.
- **Bench:** the simulator on `task=provinces sites=6 seed=1 steps=1024 align.models=1.3 align.settings.fleet_rows=4096`, at
  `df6c74c`. Its plain average scores 3: it would be 19, but my cache of trained sites left out their input scales.

Of the new workloads, `provinces` was tuned on, and `signals` was looked at for one setting. `echoes` and `modes` were not.

## What each part gains by itself

On the bench, which scores 74.3 to 75.7 with the defaults.

| Without | Accuracy |
| --- | --- |
| Rates that adapt (`rate_gain=0`) | 52.3 |
| Remainders (`kept=0`) | 61.9 |
| Ranks that follow gains (`adapt=0`) | 69.5 |
| Damping (`damping=1000`) | 73.4 |
| Momentum (`delay=0`) | 75.7; at 10 models, 79.6 against 80.8 |
| A first rate a tenth as large, or ten times | 74.2, 66.8 |
| Nothing: 2.2 or 4 bits a value in place of 3 | 75.6, 75.1 |
| Nothing: 3 slices, and 5% of addends late | 74.6 |

## One sum for a step

`steps.py`, from the initial weights; the best of three rates.

| Sketch | Sums a step | Adam, no momentum | Adam, momentum 0.7 | Muon |
| --- | --- | --- | --- | --- |
| None: the whole gradient | 1 | 48.1 | 67.1 | 75.3 |
| PowerSGD | 2 | 35.4 | 38.0 | 35.5 |
| Left and right in turn | 1 | 40.5 | 30.9 | 30.6 |
| **Left and right at once** | 1 | 39.5 | 30.5 | 33.7 |

One sum does as well as two, because no value is spent only on finding a basis. Both sides at once gives passes of one size.

**Momentum harms a sketch.** I began with Adam's usual momentum, and expected Muon and SOAP to win, as they do on whole
gradients (`places`, pooled: Adam 70.6, SOAP 71.1, Muon 71.4). On sketches Muon lost (65.2 against 66.2), and SOAP diverged. A
remainder holds a gradient back for dozens of passes, which is all the delay that a step can bear: on the draft, dropping
momentum took 72.6 to 78.1. So a matrix gets momentum only where more than an eighth of it is sent in each pass. Without that, 10
models scored *below* 1.5 (63.9 against 66.8, from the initial weights).

Damping the directions that the totals have lately shown took the draft from 79.3 to 82.7. True K-FAC statistics, given for free,
reached 86.0, and 88.6 when single coordinates in their eigenbasis were sent in place of a sketch. That is worth about twice the
bytes. It was not built: the statistics must be paid for, and the bases cost the cube of a layer's width. Whitening before
the sketch gained nothing. Row and column squares (Adafactor) score as single squares do (73.3 and 71.9; 79.3 and 79.5), and let
the whole step work on the thin factors.

## The rate

| Tried | Result |
| --- | --- |
| One rate, 0.03 of each tensor's spread | Within 2 points of the best rate on `places`, `vibration`, `digits` and `alarms`, but `vibration` falls to 25 at 0.1 |
| Raise it while the withheld loss falls, and cut it otherwise | Failed. The loss is too noisy, and rates ran away: `places` 60.5 against 68.0, `vibration` 15 |
| Cut it whenever the withheld loss is above the preview's | No gain on four workloads |
| Hypergradient descent for each tensor | Draft, pooled: 92.0 to 92.7. Rates collapse, since noise always makes a step look too long |
| **The same, aiming to overshoot** | 93.3. From first rates 30 times apart: 92.7, 92.1 |

Each site sends the slope of its fresh gradient along each tensor's last step: one rounded value, and no losses, so a user's
own loop gets it too. The rates that it finds differ by a factor of 50 between the layers of one model, which is where its gain
comes from. My first rule added a constant to the slope, and ran away on `alarms`, where most slopes are near zero.

## Ranks

A tensor's rank follows its rate times its total's size, for each value. The first version had a trap: the last layer of
`provinces` looked useless along random directions, got no rank for 120 passes, and so never showed its worth (63.3 against
72.4). So ranks start even, and a tensor that is seldom sent changes its rate faster.

Ranks decide a pass's layout, so they must be the same at every site. They come from decoded totals by running sums, products
and roots, which IEEE 754 rounds exactly. A test replays a run with noise in every matrix product.

## Rounding

Rounding to the nearest point beat rounding at random (`places` at 2.5 bits: 67.8 against 67.1; `provinces` 68.3 against 67.0).
Keeping a site's own rounding error in its remainder gains up to 0.4. With zstd's Huffman code, 2 bits a value scored 54.9 and 2.5
scored 68.9, because that code spends a bit on every zero, and four slices cost 3.7 points in tables. Rice codes removed both.

I expected sites' remainders to be dominated by their own skew, and tried control variates, as in SCAFFOLD. They never gained
more than noise, and lost up to 5 points at few bits.

## Small fleets overfit

With 16 sites, `turbine`, `vibration`, `digits` and `alarms` reach a training loss near zero, and more steps only do harm
(`turbine`, pooled: 81.0 to 78.4). The ratio of the training loss to the withheld one measures that, and drives three things.

| `turbine`, 16 sites, from 79.6 | Decay 3 | Decay 6 |
| --- | --- | --- |
| Rates may fall to half of the first | 80.1 | 80.7 |
| Rates stay above the first | 80.5 | 81.3 |

- Matrices fade. A fixed decay costs `provinces` 1.4, and takes `vibration` to chance, since BatchNorm's fixed statistics cannot
  follow. So decay grows with overfitting, touches only the last layer of a model with BatchNorm, and spares pretrained models.
- Rates stay up, so that the fleet relearns what fades.
- A small gain is doubted. With 6 sites, gains of 6 to 15% in the withheld loss came with accuracies from 1.3 below the plain
  average to 0.7 above it: decay had only made the model less sure of itself. Such passes are now dropped.

Dropout put into every layer gained 0.9 on `digits` and lost 2.7 on `vibration`; noise on the weights did no better. Label
smoothing gained 0.6 on `digits`, and spoils calibration. None was kept.

**This is not solved for `alarms`.** With 16 sites about a hundred faults are withheld, and the passes move its balanced accuracy
by 3 points either way while the withheld loss halves. Of 8 runs near the final settings, 6 ended above the plain average of 85.5,
by up to 5.4, and 2 below it, by up to 3.0. On a fresh seed it went from 75.4 to 72.8.

A later pass that has 95% of the largest gain counts as the best. Going by the lowest loss alone cost `digits` 0.7.

## The loss

| Loss | `turbine` | `vibration` | `digits` | `provinces` |
| --- | --- | --- | --- | --- |
| Plain | 71.3 | 69.2 | 96.4 | 67.3 |
| Adjusted for the site's mix | 81.2 | 72.0 | 96.6 | 43.3 |

So the choice matters more than anything else here, and withheld rows cannot make it: they have the site's own mix. Nor is it
enough that a site's held-out mix differs from its training mix, since that is so in all four. What tells them apart is whether the
differences cancel over the fleet, times the share of the held-out rows whose class a site has seen. From 6 to 300 sites, that
product was 0.31 or more for `turbine`, `vibration` and `alarms`, and 0.13 or less for `places`, `digits` and `provinces`. The
limit is 0.15. With two classes the first factor is a single noisy number, and the fleet will keep the plain loss about three
times in ten where the adjusted one is wanted.

## BatchNorm

Where gossip has failed, the average's statistics do not suit its weights. On `experiments/workloads/deep.py`, pooled:

| Statistics | Accuracy |
| --- | --- |
| The preview's | 27.9 |
| **Measured once more, and then fixed** | 40.0 |
| Measured again every 8 passes | 37.1 |
| One pooled batch in every pass, which no fleet can have | 46.4 |

A layer depends on those before it, so each pass corrects only the first layer that is off. That took 15 passes there, and 1 to
4 on `vibration` and `digits`.

## A user's own loop

At first it gave no losses and withheld no rows, so the last pass was kept, and overfitting was guessed from the rows for each
weight. The limits below now apply only where no rows can be withheld: see [what new users bring](new-user-models.md).
The adjustment is a hook on the model's outputs. AdamW, 16 sites:

| | Plain average | Passes | With the adjustment | And decay |
| --- | --- | --- | --- | --- |
| `turbine` | 68.8 | 68.6 | 74.1 | 78.8 to 81.3 |
| `vibration` | 26.9 | 48.2 | 52.4 | 52.6 |

With nothing to stop them, the passes overfit. A small model with noisy labels went through its rows 130 times, and its held-out
loss rose from 0.23 to 1.07. Four times gave 0.31, and rates of at most twice the first gave 0.28, with the accuracy unharmed. A
guessed decay is dangerous too: at two and a half times the usual, and unadjusted, it took `turbine` to 61.4. So the guess is
halved. With these limits but for the one on rates, `turbine` scored 79.5 and `vibration` 54.4.

`vibration` stays about 20 points below what the default recipe reaches, since such a loop trains on each site's own batch
statistics, and the passes cannot make up for all of training.

## Rows

Rows cost no bytes. On the bench, 6,000 in place of 2,048 gained 1.5, and doubling them gained 0.9 on `places`. A pass asks for
8,192 over the fleet, and from 16 to 2,048 at a site. A fleet that overfits takes a quarter of them, since `digits` and `turbine`
scored the same with a quarter or an eighth.

Windows of a series are withheld in stretches. On NASA's C-MAPSS with 16 sites, the plain average has an RMSE of 19.1, aligning
15.8, and centralized training 14.3. I did not measure what the stretches gain by themselves.

## A mistake that only raw units showed

Weights are written through `.data`, so that a loop with an open forward pass does not raise. But the scalers of raw units notice new
values by the tensor's version, which that leaves alone. The passes then tuned another function than the one that shipped, and
their withheld loss could not tell: `provinces` ended at 4.6 with a loss fit for 71.

## Speed

`experiments/align/speed.py`, on one core of a busy machine, without the gradient itself.

| Weights | A pass, in the trainer | Adding six addends of every slice | The preview | Peak memory |
| --- | --- | --- | --- | --- |
| 1M | 21 ms | 10 ms | 0.6 s | 0.3 GB |
| 50M | 1.8 s | 0.5 s | 28 s | 2.3 GB |

## What is still far off

`provinces` reaches about 71 at 5 models and 81 with 10 models of aligning, where centralized training has 91. Whole gradients
for free reach only 75 in 256 steps from the initial weights, so the number of steps limits it as much as their bytes do. `signals`,
an autoencoder, gains only a point of R² (91.0 to 92, with 12 sites), and a little more the higher its rates are held.

## Not tried

Sampled senders (at most a fifth of the bytes, for twice the noise from skew), a closed-form last layer, aligning only the core,
holding a dead site's last gradient, and training on the withheld rows in the last passes. One death in 16 cost `places` 0.6,
`provinces` 0.5 and `vibration` 3.9.
