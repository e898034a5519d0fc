# The default optimizer

**Decision:** SGD whose preconditioner and scale come from *other* sites (`learning/optimizer.py`), with slow momentum
on a site's net movement (`learning/gossip/outer_step.py`), beside [a loss](loss.md) and
[a BatchNorm](batchnorm.md) that also learn from the fleet.

Every figure is merged held-out accuracy from one run, nearly all of seed 0, on CPUs. Differences under 0.3 are noise,
and under 4 on `vibration`. Nothing here was tuned above 96 sites, and no full-size model above 16: there was no machine
for it. Every trial is in `experiments/learning/results.txt`, with the settings that repeat it.

## The problem was not the bytes

We set out to compress better. Then we took the limit on bytes away, and nothing changed (`stacked.py`, 96 sites, an MLP
of 128 and 96 units, 2,048 steps of clipped SGD, 512 rounds; centralized training of the full model scores 94.6):

| Mixing | Accuracy |
| --- | --- |
| Sketches of rank 12 | 92.5 |
| Whole models, in pairs | 92.6 |
| An exact average of all sites, every round | 92.3 |

So two points were lost by the optimizer: 2,048 steps of plain SGD are too few, however many sites take them.

## Preconditioning

Each option damps the directions in which a layer's inputs, or its gradients, are largest. Same setting.

| Whose statistics | Accuracy |
| --- | --- |
| None, at rates of 0.3, 0.6 and 1.2 | 91.4, 92.5, 92.7 |
| The site's own, as Adam or K-FAC would use: strong, medium and weak damping | 91.8, 92.6, 92.8 |
| The site's own, with the drift correction applied before them | 93.1 |
| The batch's own | 92.6 |
| Only the mean input: the site's, the fleet's | 92.0, 92.6 |
| The fleet's exact covariance, which no site can know | 93.6 |
| The same for the first layer only | 93.2 |
| **Peers' gradients, from two rounded samples a round: 24 or 8 directions** | **93.5, 93.4** |
| The same on the side of the outputs too | 93.5 |
| **Peers' gradients, with momentum** | **93.8** |

A site's own statistics shrink the steps in just the directions where its data differs from the others', so the fleet
settles at the wrong point. A preconditioner that is independent of the site's data has no such bias, and need not be
the same everywhere. That made it cheap: about 6% of gossip's bytes.

## Momentum

| Momentum | Accuracy |
| --- | --- |
| None | 92.5 |
| On the net movement: 0.5 and 0.75, over 2 rounds | 92.9, diverged |
| **0.5** and 0.75, over 16 rounds | **93.2**, 93.3 |
| 0.85 over 48 rounds | 92.1 |
| Ordinary momentum of 0.9 on the site's own gradient, at rates of 0.6 and 1.5 | 92.6, 93.2 |

We kept the slow kind because it works under a user's optimizer too. In the shipped code (`tiny`, 24 sites, 1,024
steps), 0, 0.5 and 0.7 gave 88.0, 89.2 and 89.0.

No gain from: noise on the inputs, label smoothing, weight decay (-0.7 when strong), a longer decay of the rate (-0.3),
or steps scaled by a site's rows (-1.6).

## One rate for any model

A fixed rate of 1.2 suits `turbine`, and learns almost nothing on `alarms`, whose embeddings hardly move. So each
tensor's step is measured against its initial spectral norm and divided by the fleet's mean gradient norm. On `turbine`
that ties with the best fixed rate (91.8 both, 32 sites). The rest is from `simulate.py`, with 8 sites and 768 steps.

| `alarms` | Accuracy | Balanced |
| --- | --- | --- |
| A fixed rate | 90.2 | 23 |
| AdamW at 0.001 | 92.3 | 34 |
| Normalised, at about half the default rate | 94.0 | 48 |
| Normalised | 91.1 | 27 |
| The same, recurrent weights slowed to 0.3 | 90.0 | 24 |
| **The same, embeddings slowed to 0.3 instead** | **95.1** | **58** |

We first blamed the recurrent weights. It was the embeddings, where a step falls on few rows.

| `vibration` | Accuracy |
| --- | --- |
| AdamW at 0.001 | 30 |
| Normalised | 35 |
| Layers before a BatchNorm 2.5 and 6 times faster | 45, 48 |
| **The same with weight decay on those layers**: (2.5, 0.004), (1.2, 0.008), (2.5, 0.012) | **58, 58**, 55 |

The defaults lie between the two best.

A run that trains flat out may take a thousand times more steps between rounds, so the rate must fall at some point. We
first lowered it by the square root of the steps past 2,048. At 12,288 steps that cost 1.7 points (`tiny`, 8 sites), so
now it starts at 8,192. Longer runs are not measured.

## Sites with one class

This section's trials and the next one's are from `experiments/workloads/trial.py`, on narrow models and seed 1.

### Biases and gains

They have no preconditioner, and a site with one class pushes them the same way at every step. At a tenth of their first
rate, an MLP with BatchNorm and one class a site went from 25 to 84, and one without from 75 to 78. Not moving them at
all scored the same (84.2). With Dirichlet mixes the rate made no difference, at 16 sites or at 96 (86.8 and 86.7).

### Uneven steps

`digits` got worse with more steps. We guessed that a step divided by the fleet's recent gradient fails to shrink when
nothing is left to learn. But a mean that never forgets changed nothing. What marks these runs is that most gradients are
tiny and a few are huge: their root mean square is 2.4 to 4.3 times their mean, against 1.1 to 1.5 on the other workloads.

| Narrow `digits`, 16 sites, 1,024 steps (pooled: 96.3) | Accuracy |
| --- | --- |
| No change; on seed 2 | 70.6; 69.3 |
| A mean norm that never forgets | 69.7 |
| Weight decay on every matrix | 88.0 |
| A third of the rate | 93.9 |
| Dividing by the root mean square of the norms | 92.9 |
| The rate falls once the steps' mean square passes 2.5, over 100 steps; the same, squared | 88.3; 90.4 |
| **The rate falls once it passes 1.5, over 400 steps; on seed 2** | **92.4; 93.3** |

The fourth and fifth rows would also slow down runs that are well. The rule that we kept did not act on `turbine` or
`tiny`, where the median site's mean square peaked at 1.1 and 1.3. On `alarms` and `vibration` it peaks near 2. It lifts `tiny` with one class a site from 78 to 81.
Tighter clipping made things worse (71 against 82, at 512 steps). We also measured how much of its loss a step promises to
remove, as Polyak's rule does, but that was as high in a healthy run (7.5) as in a sick one (6 to 11).

**This rule was chosen on `digits`**, which is therefore no check of it.

## Embeddings

The best centralized run on `alarms` is the one with the strongest weight decay: 93 in balanced accuracy, against 81.
Without decay, a rare code's row stays the noise that it started as.

| `alarms`, balanced accuracy | Narrow, pooled | Narrow, 16 sites, lean gossip | The same, twice the gossip | Full, 16 sites: without and with a core |
| --- | --- | --- | --- | --- |
| No decay | 67 | 61 | 59 | 71; 69 |
| **0.003** (0.004 when pooled) | 75 | | **73** | **73, 76; 77** |
| 0.008 | 79 | 51 | | |
| 0.003, at two or four times the rate | | | 65 | 70 |

A fleet bears less decay than one pooled site, since every site decays a row and few train it. Decay on the other matrices
did not help in a fleet. Scaling each row by its own gradients, as Adagrad does, made no difference when pooled or on
`places`, and cost 7 points on `alarms` in a fleet. A narrow `places` gains 2 to 4 points from twice the rate, but it is a check, so the rate stayed.

## At 600 sites the limit is the bytes again

The first run of 600 real sites ended 2.85 points short. Its sites were half as far from each other as from the start
(a drift of 0.5, against 0.02 on the narrow model), and their own losses had fallen to 0.05. We guessed that sites were
memorising their rows in directions that no sketch carries, and that a regulariser or a lower rate would stop them. So we
built that regime in `stacked.py`: 128 sites, 256 and 192 units, ranks of 5, 4 and 2.

| Change | Accuracy |
| --- | --- |
| None | 90.9 |
| The rate at 0.5, 0.73 and 1.5 times | 90.3, 91.0, 90.0 |
| A lower rate for the widest layer, or for the first | 91.0, 91.0 |
| Label smoothing of 0.05 and 0.2 | 91.0, 91.1 |
| Input noise of 0.15 and 0.3 | 90.8, 90.7 |
| Weight decay, weak and strong | 90.7, 89.5 |
| Momentum of 0.7 and 0.8, at lower rates | 91.1, 90.7 |
| Twice the correction; overshooting the midpoint by 40% | 91.0; 91.2 |

Nothing moved it by more than the noise, so the guess was wrong and the defaults stayed. What helped in the end was
to train fewer weights: see [the core](core.md).

## Momentum and decay, again

These trials are from the [one simulator](learning-simulator.md), on regression and flags as well: 16 sites, 1,024 steps,
seed 1, plain averages. Raw lines are in `experiments/learning/rules.txt`. The rules above for uneven steps and for long
runs [have since gone](rules.md).

A matrix factorization reached an R² of 35, where Adam reached 98.5. We guessed that the tables' steps were too short, and
they were, but the decay did more harm: it went on to the last step, and held the model far from its fit. On `signals`, an
autoencoder, successive gradients pointed against each other (a cosine of -0.16, against +0.10 two steps apart). So a few
steep directions were swinging, and filled the norm that every step is divided by.

| One change from 0.2.1 | Factorization | `signals` | `flags`, balanced | `tiny` | `bearing` | `logs`, balanced |
| --- | --- | --- | --- | --- | --- | --- |
| None | 34.6 | 89.5 | 86.8 | 80.1 | 47.8 | 81.1 |
| **Decay falls to nothing at 60% of the run** | **98.9** | | | | | 84.5 |
| Tables at the full rate | 97.2 | | | | | 53.4 |
| The rate falls over the last 70% | 18.0 | 88.0 | 84.8 | 76.8 | 57.0 | 71.5 |
| Twice the rate, falling over 40% | 34.0 | 89.0 | 84.5 | 79.7 | 42.5 | 53.6 |
| **The same with momentum of 0.8** | 34.1 | **92.9** | **88.2** | 79.3 | 45.3 | 59.7 |
| 32 directions, and a fifth of the damping | 17.1 | 92.6 | 87.4 | 77.9 | 44.5 | |
| Damping on the side of the outputs too | 34.6 | 92.8 | 86.5 | 79.0 | 42.5 | 82.3 |
| The fleet's scale for each column, for free | 33.9 | 92.1 | 86.8 | 79.9 | 48.3 | 80.8 |
| The fleet's scale for each row, for free | 28.1 | 91.7 | 87.2 | 80.5 | | 47.1 |
| Outer momentum of 0.75 | 45.1 | 90.5 | 87.1 | 79.7 | 43.9 | 72.0 |

Four changes cure the swinging, and momentum is the one that costs no bytes. On top of it, 32 directions added 0.6 on
`signals`, while 24 directions cost `turbine` about 0.4, so there are still 12. The new defaults are a rate of 0.6 that falls
over the last 30%, momentum of 0.8, decay until 60%, and tables at 0.45 of the rate (`logs` 81.6 at 0.4, against 74.6).

With the next section's decay, full `vibration` at 2,048 steps went from 70.8 to 78.3, and from 78.5 to 80.6 once aligned.
`turbine` with 96 sites went from 93.3 to 93.5.
The older figures there are of the older constants without the two deleted rules.

## Few rows: more steps made a worse model

With 6 sites, `tiny` scored 64.0 after 1,024 steps and 60.7 after 4,096. A lower rate or a larger batch made it worse
still (79.3 to 74.9 at 16 sites, for a batch of 256). So the noise of SGD was the only regulariser. Once a model knows its
rows by heart, the class prior has nothing to act on, and the classes that the whole fleet rarely sees are lost.

| `tiny`, 6 sites, 4,096 steps | Seed 106 (centralized 68.8) | Seed 107 |
| --- | --- | --- |
| No change | 60.7 | 61.5 |
| A penalty on the outputs | 59.1 | 58.3 |
| Labels smoothed towards the site's mix, by 0.15 | 65.5 | 64.0 |
| The class prior 1.4 times as strong | 61.4 | 64.6 |
| Noise on the inputs, which suits few kinds of input | 64.9 | 66.7 |
| Decay of the matrices that have grown | 65.3 | 66.4 |
| Decay of all matrices by 0.0007, and by **0.002** | 63.5, **66.4** | 65.6, **67.5** |

No one decay serves. An early one of about 0.001 cost `signals` 5.6 points, and decay of grown matrices cost 96 sites 0.7 and the factorization
10. So, like a prior, the decay is 20 over the number of labels in the fleet, and only classifiers have it. At 50, one
seed of `tiny` lost 2.3 points. Full `turbine` went from 63.4 to 67.0 with 6 sites, and from 89.0 to 90.2 with 16.

## More compute

| R², 6 sites, the same exchanges | 2,048 steps of 32 | 8,192 steps | Sites at 819 to 8,192 | 2,048 steps of 512 |
| --- | --- | --- | --- | --- |
| `signals`, 256 rounds | 96.1 | 96.0 | 96.2 | 96.2 |
| A narrow `temperatures`, 44 rounds | 97.7 | 97.1 | 97.8 | 97.4 |
| The same, aligned | 99.3 | 99.3 | | |

So 186 steps a round cost the plain average 0.6 point, and aligning gives it back. A third of the rate did not prevent it.
Where a run is short of steps, more of them beat larger batches: `signals` went from 92.6 at 1,024 steps to 96.6 with eight
times the steps, and to 93.7 with 16 times the batch.

## Open

- A task's own optimizer gets momentum and correction, but no preconditioner. On `tiny` (24 sites, 1,024 steps) the
  default scores 89.2, SGD with momentum 88.2, and AdamW 86.5 at a rate of 0.005 but 78.4 at 0.001.
  That run is short of steps, not unstable, and more momentum is no cure: 0.8 in place of 0.5 gained AdamW 1.6 points, and
  cost SGD 0.6.
- The rate's best value probably rises with the fleet's size and falls with the budget. It is one constant.
- With few rows, more gossip can cost a little: `tiny` at 16 sites scored 90.3 on 8 models and 89.5 on 32. We think that
  drift is one more kind of noise, and have not tested that.
