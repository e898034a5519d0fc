# BatchNorm under skew

**Decision:** sites normalise by their own batches, and the merge averages their running statistics. The default
conversion only lets a batch of one row through. This gives a working merged model. It has not been shown to give one
within 2 points of centralized, and the evidence below is from small, short runs.

## The problem

A site with one or two classes has batch statistics far from the fleet's, so it trains another function than the one that
is merged (Hsieh et al. 2020). The usual cure, GroupNorm, is ruled out: the final file must load into the user's own
model. Estimating the statistics again on pooled rows is ruled out too. So a conversion may change only the training pass.

## The options

`python experiments/batchnorm/compare.py TASK OPTION SITES STEPS SEED` gives the merged accuracy in the unconverted model.
These figures are with the first recipe and gossip (commit 6b9317b: SGD at 0.6, 2 models of sketches). Shared statistics
were averaged exactly and for free at each exchange, which flatters those options.

| Option | In training | `vibration`, 16 sites, 768 steps | `vibration`, 10, 1,536 | `digits`, 12, 300; seeds 0, 1, 2 | `digits`, 16, 1,024 |
| --- | --- | --- | --- | --- | --- |
| **`batch`** | As PyTorch does | **65.5** | 52.9 | 74.9, 77.3, 73.8 | 89.2 |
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

All are seed 0 unless shown. On a narrow `vibration` net the four per-row and per-layer options scored 31 to 33, against
44 for `batch`.

## What we learned

- We expected frozen statistics to win, because every site then trains the function that is merged. They lost by 15 to
  27 points in three settings out of four. The less of the batch's gradient an option keeps, the worse it learns.
- We then guessed that the rate was too high for a net without normalisation. Lower rates were no better: `derived`
  scored 35.6 at 0.1 and 21.4 at 0.03. Adam at 0.001 gave 49.7. Plain `batch` fell to 35.3 at 0.1, so on `vibration` the
  optimizer matters as much as the statistics do.
- Averaging the running statistics is not what costs accuracy. Estimating them again on pooled rows moved `batch` on
  `digits` from 77.3 to 77.1, and from 73.8 to 74.0.
- The two options that sometimes beat `batch` also lose to it by 6 points elsewhere, and need gossip to carry buffers.

`digits` was meant as a check, but took part in this choice.

## Again, under the default optimizer

We hoped that a preconditioner would make up for the missing normalisation, so that frozen statistics could win. They did
not. `frozen-early` and `frozen-late` switch at a fifth and at three quarters of the run; `derived-plain` also drops the
optimizer's special rate for normalised layers. Seed 0.

| Option | `vibration`, 8 sites, 768 steps | `digits`, 12, 512 |
| --- | --- | --- |
| **`batch`** | **60.0** | 91.5 |
| `derived`, `derived-plain` | 43.1, 43.9 | 88.1, **92.6** |
| `frozen-early` | 40.2 | 88.8 |
| `frozen-late` | 9.9, collapsed | 92.0 |
| `renormalised` | 37.4 | |

## Open

The gap is wide; see [accuracy](../docs/accuracy.md). On real nodes `digits` scored less after 2,048 steps at 16 sites than
after 512 at 12, and its sites' losses were zero from the first tenth of the run. So one suspect is not BatchNorm at all:
a step normalised by the fleet's gradient does not shrink when there is nothing left to learn.
