# BatchNorm under skew

**Decision:** a task's sites train each BatchNorm on the *fleet's* statistics, forwards and backwards, and keep them in
terms of the layer before (`learning/statistics/batchnorm.py`). The final file loads into the user's own model.

## The problem

A site with one or two classes has batch statistics far from the fleet's, so it trains another function than the one that
is merged (Hsieh et al. 2020). With one class a site, a small MLP with BatchNorm ended at 8%, which is chance, under the
default optimizer of that time, AdamW and SGD alike. Without BatchNorm it scored 75. On `vibration`, a site's own model stood 15
points below the merged one even at a low drift.

The usual cure, GroupNorm, is ruled out: the final file must load into the user's own model. Estimating the statistics
again on pooled rows is ruled out too. So a conversion may change only the training pass.

## The first attempt failed

`python experiments/batchnorm/compare.py TASK OPTION SITES STEPS SEED`, at commit 6b9317b (plain SGD, 2 models of
sketches). Shared statistics were averaged exactly and for free.

| Option | In training | `vibration`, 16 sites, 768 steps | `vibration`, 10, 1,536 | `digits`, 12, 300; seeds 0, 1, 2 | `digits`, 16, 1,024 |
| --- | --- | --- | --- | --- | --- |
| `batch` | As PyTorch does | **65.5** | 52.9 | 74.9, 77.3, 73.8 | 89.2 |
| `batch-then-frozen` | The same for half the run, then frozen and shared | 61.6 | **57.2** | **81.1, 80.0, 81.4** | 83.1 |
| `renormalised` | Shared running statistics, with the batch's gradient | 59.2 | 51.4 | 79.1, 78.7, 76.1 | **89.6** |
| `half-renormalised` | The same with half of that gradient | | 44.5 | | 86.2 |
| `derived` | Frozen at values worked out from the initial weights | 38.2 | 37.9 | 77.8 | 64.3 |
| `calibrated` | Frozen at the first batch's, and shared | 32.1 | | | |
| `slow-shared` | Slowly moving and shared, with no gradient through them | 29.9 | | | |
| `slow` | The same, not shared | 10.7 | | | |
| `frozen` | Mean 0, variance 1 | 20.0 | | 55.9 | |
| `per-row-centred` | Each row's own, over all channels | | | 72.1 | |
| `per-layer-centred` | One mean and scale for the whole batch | | | 72.8 | |

We expected frozen statistics to win, because every site then trains the function that is merged. Lower rates did not
save them, and nor did the default optimizer: on `vibration` with 8 sites `batch` scored 60, `derived` 43,
`renormalised` 37, and freezing late collapsed. We concluded that the batch's own gradient was indispensable, and shipped
`batch`. That was the wrong lesson. What BatchNorm cannot do without is to *answer at once* when the weights before it
move, and a running average of its outputs does not.

## What works

`experiments/workloads/trial.py`, with the options in `variants.py` and every run in `results.txt`. The setting is a
narrow `vibration` net on 10 sites, with rows sorted by label so that most sites have one or two classes, 512 steps and
sketches. Figures are means of seeds 1 to 3, and single runs (seed 1) are marked. One run varies by about 2 points.
Dealt evenly, the same rows give 85.

| In training | Accuracy |
| --- | --- |
| The batch's statistics | 55.7 |
| The fleet's mean and variance of the outputs, and its two means of the backward pass | 38 (one run, with the variance as two rows down) |
| The mean taken of the layer's *inputs* instead, and passed through its present weights | 63.5 |
| and the variance kept for weights of unit length | 65.4 |
| and the fleet's variance following each change of the site's own at once | 67.6 |
| **and sites weighed as gossip weighs them. As shipped, in real bytes** | **69.5** |

| Tried, and lost | Accuracy | Against |
| --- | --- | --- |
| No fleet-wide means in the backward pass (one run, free gossip) | 54.8 | 63.1 |
| 30% of the batch's own backward means (one run) | 58.8 | 64.6 |
| Blending in 30% or 60% of the batch's statistics both ways, much as HBN does (Chen et al. 2025; one run) | 59.2, 54.3 | 64.6 |
| The batch's statistics plus the fleet's offset from the site's: forwards, both ways, backwards (one run, leaner gossip) | 43.5, 37.6, 10.9 | 49.6 |
| Tracking what is left of the outputs' mean as well | 63.0 | 63.5 |
| Letting the inputs' mean follow the site's at once, too | 66.7 | 67.6 |
| Rounding the forward means to 4.5 bits, and not 6.8 | 61.0 | 63.6 |

The offsets looked safest on paper, because without skew they reduce to plain BatchNorm. They were the worst.

| Other settings, one run each | The batch's | The fleet's |
| --- | --- | --- |
| An MLP with one class a site: default optimizer, SGD with momentum, AdamW | 26, 8, 9 | 74, 68, 64 |
| Full `vibration`, 16 sites, 640 steps (statistics told for free) | 67.1 | 72.5 |
| The narrow net without skew: 10 sites (told for free), and one site | 84.4, 85.8 | 85.3, 86.2 |
| A residual net of 15 normalised layers: 8 sites sorted by label, and one site | 44.0, 79.1 | 41.7, 80.3 |
| The narrow net with an exchange only every 64 steps | 47.4 | 51.8 |

## Two traps

- The first trial of the fleet's statistics scored 25 with one class a site, and we nearly dropped them. The fault lay
  in the optimizer, whose [biases and gains moved too fast](optimizer.md#biases-and-gains). Slowed down, it scored 84.
- A test that adds up four sites' gradients found them 27% away from one pooled batch's. We blamed the convolution's
  padding, wrongly. The backward means were sent in 2.5 bits, and averaging with rounded values amplifies the rounding.
  At 6.5 bits the error is 10%.

## Limits

- With very lean gossip (a drift of 0.45) a peer's statistics say little about this site's weights. The fleet's and the
  batch's then tied, at 50.
- One class a site on the narrow `vibration` net stayed at chance under every option, and also at a fifth of the rate. A
  site can meet its loss there by raising its class on every input, and tells that from learning only to first order.
- A BatchNorm that does not directly follow its layer, as in a pre-activation block, keeps the batch's statistics,
  because of the 38 above. So does a user's own loop, where a gradient scaler can put the sites' backward means on
  different scales.
- The deep residual net gained nothing. We did not find out why.
- A step of `vibration` takes 20 ms in place of 12, and one of `digits` 19 in place of 14, on one core of a busy AMD EPYC.

`digits` was meant as a check, but took part in the first attempt, and was run once with the batch's statistics and once
with the fleet's (90.1 and 94.6) before this design was settled.
