# The default optimizer

**Decision:** SGD whose preconditioner and scale come from *other* sites (`training/optimizer.py`), with slow momentum
on a site's net movement (`gossip/steering.py`), and a loss that takes out only how a site's classes differ from the
fleet's (`training/prior.py`).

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

## The loss

Adding the log of a site's class counts to its outputs trains a model for evenly mixed classes. That is right for
`turbine`, and would cost accuracy wherever all sites are mostly healthy. So sites average their counts by gossip, and
keep the part of the fleet's imbalance that chance does not explain. This choice is reasoned and unit-tested, not
measured on a fleet.

How much to smooth the counts (`tiny`, 16 sites): blending in 5% of an even mix gave 84.8, against 87.0 for 0.2%,
because it pushes down classes that are rare in the whole fleet. Blending in the fleet's own mix gave 87.8, 86.5 and
83.8 for 0.2%, 5% and 30%. With 24 sites, 0 to 2% made no difference. We use 0.5%.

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

Nothing moved it by more than the noise, so the guess was wrong and the defaults stayed. What is left is more gossip,
or more for each byte. At 5 models gossip is held to 1.8 by the rule that the merge gets most of the bytes; a merge in
3 bits would leave it about 3.5.

## Open

- `vibration` learns slowly. A site's own model scores 6 to 18 points below the merged one even at a low
  drift, which points at BatchNorm's local statistics. [The alternatives](batchnorm.md) predate this optimizer.
- A task's own optimizer gets momentum and correction, but no preconditioner. On `tiny` (24 sites, 1,024 steps) the
  default scores 89.2, SGD with momentum 88.2, and AdamW 86.5 at a rate of 0.005 but 78.4 at 0.001.
- The rate's best value probably rises with the fleet's size and falls with the budget. It is one constant.
