# Models and loops that a new user brings

A bad model with exit status 0 is the worst fault, and aligning touches every model. So we wrote two dozen small tasks and loops
as a new user would, and ran each on 4 real nodes for 50 s with 4 MB and default settings. Rows were made up and skewed by site,
mostly 4,000 a site. *Central* is untuned Adam on the pooled rows. Each figure is one run, unless it is a range.

## Loops of one's own

A loop withheld no rows and showed no loss, so the fleet kept its last pass. Limits on the passes' rates and rows had mended the
usual case, and we expected no worse than some overconfidence. We were wrong. Accuracy, and held-out NLL:

| Loop | `align = false` | Unjudged passes | **Judged** | Central |
| --- | --- | --- | --- | --- |
| A `DataLoader` that shuffles | 93.6, 0.22 | 93.5, 0.21 | 93.2, 0.22 | 93.3, 0.29 |
| The same, with 800 steps | 90.9, 0.28 | 93.0, 0.22 | 93.1, 0.23 | 93.3, 0.23 |
| 500 rows a site | 84.9, 0.45 | 84.7, **0.84** | 84.2, 0.45 | 86.2, 0.48 |
| No shuffling, and rows sorted by class | 86.5, 0.45 | **18.2, 3.13** | 93.5, 0.21 | 93.3, 0.29 |
| A list of sorted batches | 88.1, 0.42 | | 92.9, 0.25 | 93.3, 0.29 |
| A function that draws rows, 800 steps | | 92.7, 0.22 | 92.3, 0.27 | 93.3, 0.23 |
| The same, with 500 rows a site | 84.1, 0.49 | | 85.0, 0.45 | 86.2, 0.48 |
| A task's sorted `IterableDataset` | 93.2, 0.23 | | 93.4, 0.23 | 93.3, 0.29 |

Judging gains nothing where passes were harmless, and costs a little there. It is there for the two bold cells.

- **The loss** is read as the loop calls `backward()`, by wrapping `torch.autograd.backward` during the passes. `record_loss` is
  optional, so it could not serve. A `TorchFunctionMode` would need no wrapping, but runs for every operation; we did not build it.
- **A `DataLoader`** is copied with a sampler that leaves out the withheld rows. Dropping rows alone could leave a last batch of one
  row, which fails in BatchNorm, so a few rows come twice. Without shuffling, whole batches go, since a recurrent model may carry
  each row's state into the next batch.
- **Other loaders** have no indexes. A sample of their first epoch judges, and the passes take the rest of that epoch, shuffled, if
  it fits in 512 batches and 64 MiB. The sample has trained, so it flatters the preview: 0.04, against 0.45 on held-out rows. It can
  reject passes but cannot measure overfitting, so the limits on rates and rows stay. A loader that draws with replacement puts most
  of the sample's rows into the passes too, which we take to be why the function above ends at 0.27.

The model stays in training mode for withheld batches, but for dropout and modules with buffers. Many models return something
else in eval mode, and the user's own code would raise.

## A GAN

The error of the generator's covariance, whose norm is 4.6. Central runs give 0.8 to 4.8, and mostly 1 to 2.

| | Runs | Error |
| --- | --- | --- |
| Passes judged by the sum of both losses | 1 | 6.3 |
| No passes | 3 | 4.0 to 8.6 |
| `align = false` | 3 | 2.8 to 3.7 |
| No passes, no momentum in gossip, no drift correction | 4 | 1.1 to 2.6 |
| No passes, and momentum set to 0 | 4 | 0.5 to 0.8 |
| **The same, by detecting rivals** | 8 | 1.0 to 2.3 |

We blamed the passes first, but the cause was gossip's momentum. Rivals circle, and repeating their movement widens the circle. Two
optimizers are taken for rivals if each has been the first to step after a backward pass. A loop that trains two unrelated models
in turn looks the same, and loses momentum and passes for it. A critic that is neither in the model nor in `extra` goes unnoticed.
The last two lines should be equal, and we have not found why they differ.

## Other faults

| What | Before | After |
| --- | --- | --- |
| A loss with a gradient penalty raised without gradients, so nothing judged the passes | NLL 0.53 | 0.18; central 0.23 |
| One withheld row with a NaN loss at one site (found by reading) | Vetoed every pass | That site does not judge |
| One site's targets are all 0, as an idle turbine's are | Taken for flags there | The held-out rows decide. MSE 0.151; central 0.162 |
| A codebook of 19,200 values, larger than the weights | Refused at any budget, as the weights alone capped a round | MSE 0.0104 on 3 MB; central 0.0098. On 2 MB it needs `[gossip] budget = "1 MB"` |
| `record_accuracy` with a tensor | `TypeError` | It works |
| `site_data` returns a list of dicts | Refused | 94.2; central 93.1 |

## What worked as it was

| Model or loop | Score | Fleet | Central |
| --- | --- | --- | --- |
| A transformer with tied embeddings | NLL | 2.78 | 2.79 |
| A VAE | Negative ELBO | 22.1 | 22.3 |
| Gaussian NLL, as a task and as a loop | Loss | -0.91 | -0.89 |
| Quantile loss, in raw units | Loss | 1.88 | 2.45 |
| A frozen backbone through `init_from`, 500 rows a site | Accuracy | 92.4 (92.0 without aligning) | 93.7 |
| `weight_norm`, old and new | Accuracy | 94.9 | 94.0 |
| A GRU with packed sequences | Accuracy | 88.2 | 88.6 |
| Sparse embeddings, as a task and with `SparseAdam` | Accuracy | 90.3, 91.2 | 90.7 |
| bfloat16 and float64 weights | Accuracy | 94.0, 94.3 | 93.2 |
| A contrastive loss with a learned temperature | Top 1 of 2,000 | 27.6 | 27.2 |
| Binary labels and one logit | NLL | 0.042 | 0.063 |
| A loop that breaks at its own step count | Accuracy | 93.1 | 93.3 |
| A loop that clips, evaluates and keeps a moving average | Accuracy | 93.2 | 93.3 |

## A second round, with bad data

`python experiments/new_users/try_kinds.py FOLDER KIND...` runs each of 34 kinds on 4 real nodes, with 1,024 steps and 3 MB. *Central* is
the same model and loop by Adam on the pooled rows, without any of skerry's help. Scores are accuracy or 100 × R², of one run each.

| Kind | Before | Now | Central | Cause |
| --- | --- | --- | --- | --- |
| `rare_trips` | **-89,057, with status 0** | 99.9 | 99.9 | [The screen](bad-data.md#the-screen) pulled in real readings |
| `random_features` | **-78, with status 0** | Refused | 98.3 | A random projection outside the state dict. The probe now also runs on a model of another seed |
| `running_scaler`, `scaler_from_the_first_batch` | Refused, with PyTorch's error | 99.9 | 99.9 | Tracing left its graph on the buffers |
| `one_site_flips_a_sign` | | **-114, with status 0** | -105 | See below |
| `unlabelled_rows` | | Status 2 | 89.5 | A site without any label has a loss of NaN, and is named for it |
| `head_outside_the_model` | | 95.2, but called no better than a constant | 94.9 | A loop's embedding is taken for scores of classes |

The flipped sign is open. That site's targets lie four spreads from the fleet's, which honest sites' do too, and it has a quarter
of the rows. The withheld R² of 31 shows that something is wrong, but it beats a constant. Telling a site whose *function* differs from one
whose inputs do would take a second run without it, which we did not build.

| Right at once, or after the fixes of 40658cc and 400502c | Fleet | Central |
| --- | --- | --- |
| `masks_a_code`, `masks_compiled`, `masks_in_the_loop` | 93.6, 93.6, 93.8 | 93.5, 93.6, 93.7 |
| `mixup`, `adversarial`, `lowers_its_rate_on_a_plateau` | 94.1, 95.9, 95.7 | 94.4, 95.8, 95.1 |
| `clamped_scalar`, `unfreezes_later`, `steps_by_hand`, `drops_its_worst_rows` | 93.9, 99.6, 99.0, 99.4 | 94.0, 99.7, 99.0, 99.6 |
| `scales_in_the_loop`, `scales_its_targets` | 99.9, 99.9 | 99.9, 99.9 |
| `heavy_tails`, `heavy_targets`, `poisson_counts`, `ranking` | 99.8, 99.9, 93.2, 98.7 | 99.9, 99.9, 93.4, 98.7 |
| `routed_experts`, `turbine_embedding`, `alarm_numbers` | 99.6, 99.9, 100.0 | 99.6, 99.8, 100.0 |
| In raw units: `two_heads_in_a_dict`, `gaps_in_all`, `goes_back_to_its_best`, `lazy_and_orthogonal` | 96.5, 88.7, 99.8, 97.0 | 68.2, 68.5, 78.5, 74.0 |
| `clock_as_a_feature`, `strains_and_pascals` | 99.9, 99.9 | 0.9, -2,052 |
| `one_site_swaps_columns`, `spikes_for_a_day` | 99.9, 99.8 | 73.5, 79.5 |

We also read 126 spellings of a SCADA export and of a roster, as spreadsheets and people write them. They gave no crash and no wrong value,
and each refusal names its cause. A stray line of text in a roster is read as a site without an address.
