# Workloads that need their size

The first workloads have about 1M parameters, and far fewer would do. They therefore flatter any method that trains or
sends only part of a model. `echoes`, `modes` and `provinces` were designed against centralized training alone.

More parameters do not make a workload harder: with 200,000 rows, a model of 1M is limited by its data. So these models
are small, and their tasks are built so that width stores something and depth composes it.

All figures are accuracy, and balanced accuracy in brackets, at 200 sites and seed 0.

| Workload | Trained by | Full size | Half the width | Half the depth |
| --- | --- | --- | --- | --- |
| `echoes` | AdamW, 4,000 steps | 77.3 (50.1) | 60.6 (26.2) | 72.9 (43.0) |
| `modes` | AdamW, 4,000 steps | 92.8 | 81.3 | 82.4 |
| `provinces` | AdamW, 8,000 steps | 86.6 (65.0) | 82.0 (51.5) | 85.0 (62.6) |
| `provinces` | The baseline | 90.9 (86.6) | 91.4 (83.4) | 91.4 (83.6) |

The commands are `python experiments/workloads/sizes.py echoes 32 6` and `experiments/workloads/sized_baseline.sh echoes 32 6`.
`provinces` took a rate of 0.005.

**`provinces` was misjudged.** Its first form had sines of three wavelengths as inputs, 1,000 classes and a width of 128.
It scored 94.3, and 93.1 at half the width, so it was changed to the plain sines of latitude and longitude. The short
AdamW runs then showed a gap of 4.6 points, but the baseline showed none: those runs had measured how fast each size
learns under a strong weight decay, and not what it can hold. By then aligning had been tuned on the workload, so it
stays as a test of regional skew and of a long tail. The baseline also stopped the full model after 22,000 steps and the
halves after 33,000 to 49,000, so 90.9 is probably too low. Halving both width and depth still gives 91.0 (86.0), and a quarter of the width 88.6 (83.8).

The gaps of `echoes` and `modes` rest on the same kind of short run, and may shrink too. Their baselines take over an hour
on two cores, and have not yet been compared by size.

## SCADA windows

`temperatures`, `signals` and `flags` share one simulated turbine. They test kinds of target, and are not meant to need
their size: an LSTM of 8 units comes within 0.4 point of the full one on `temperatures`.

| Workload | Score | The baseline | AdamW, full size | AdamW, a small model |
| --- | --- | --- | --- | --- |
| `temperatures` | 100 × R² | 99.43 | 99.4 | 99.0, with one layer of 8 |
| `signals` | 100 × R² | 97.02 | 96.8 | 88.3, at a width of 32 |
| `flags` | Mean F1 | 96.5, with a balanced accuracy of 97.59 | 94.1 | 73.5, at a width of 16 |

These have plenty of rows, and so hide overfitting. NASA's C-MAPSS does not: with about six engines at each of 16 sites, a
starved rehearsal (1,700 of 8,192 updates, 5 models, raw units) ended at an RMSE of 23.7, where centralized training has 14.3.
The sites' training loss fell to 3, and aligning's withheld rows showed an RMSE of 12. They were drawn at random, and a
random window shares 29 of its 30 readings with its neighbours, so they probably could not see the overfitting.

## Two workloads that need a million weights

The three deep workloads are small, so fixed costs take half of their budgets, and `turbine` does as well with a quarter of its weights. Turns needed a
test that is like Northwake's: 600 sites of similar sizes, and a model whose weights all matter. `gearbox` stores 3,840 signatures, and `wakes` has sharp
products of 56 inputs. Both were fixed at `00c2eb6`, before anything was tuned on them, and nothing was tuned on `wakes`.

| 600 sites | `gearbox`, accuracy | `wakes`, 100 × R² |
| --- | --- | --- |
| AdamW, 16,000 steps of 256, seed 1: 0.3M, 0.55M and 1.1M weights | 87.3, 93.0, 95.6 | 93.5, 96.2, 97.4 |
| AdamW, 100,000 steps, seeds 301 and 302 (`experiments/workloads/sizes.py`, with 600 sites and a rate of 0.002) | 99.53, 99.48 | 98.89, 98.94 |
| `skerry baseline`, seed 301 | Unfinished after 105 minutes | 99.03, after 175,567 steps |
| `edf8ae2`, simulated, seed 301: the average, and after 256 passes of all sites | 47.9, 74.5 | 66.3, 74.2 |

Our wrong guess was the baseline. We had only the figure for 16,000 steps while we tuned. Six times as many gave `gearbox` four more points, so a
gap that looked like 3 was nearly 7. The sizes were compared only at 16,000 steps, so a narrower model may come closer with more.

## Four where each site knows something of its own

`narrow_gearbox`, `loads`, `pumps` and `logbooks` have about 1M parameters. The last three were shaped against centralized Muon alone, at 600 sites and seed 1, until a narrower model lost even with more steps.

| Workload | Full width | Half | A quarter, or a third for `logbooks` |
| --- | --- | --- | --- |
| Steps | 1,200 to 1,400 | 3,000 | 4,000 to 5,000 |
| `loads` | 95.2 | 92.8 | 83.9 |
| `pumps` at first: 48 sensors, two causes of a fault | 99.5 | 99.3 | 98.5 |
| **`pumps`:** 32 sensors, four causes, half the signal and noise | 96.0 | 94.5 | 83.2 |
| `logbooks` with 64 kinds of event | 100.0 | | 99.3 |
| With 96 | 99.9 | 98.1 | 79.7 |
| **With 112** | 99.1 | 89.8 | |
| With 192 | 61.4 | 52.5 | 45.4 |

These are short runs, and such runs misjudged `provinces`. The sizes have not been compared at convergence. `logbooks` turned out easy for whole passes, which reach 99.9.

`skerry baseline` converged on `logbooks` in 25,666 steps. After 35 minutes it was still in its first heats on `loads`, whose 17 million rows make those long, and still gaining on `pumps` and `narrow_gearbox`.
So those three have baselines from `benchmarks/converged.py`. Four times the steps still gained 1.6, 0.7 and 3.3 points, so they are not converged.

## The converged baselines

On the hard workloads `skerry baseline` takes hours, so their baselines come from `python -m benchmarks.converged`. These are for 600 sites and seed 701, with steps of 1,024 rows:

| Workload | After 12,000 steps | After 36,000 |
| --- | --- | --- |
| `gearbox` | 98.6 | 99.7 |
| `narrow_gearbox` | 98.2, after 9,000 | 99.7 |
| `pumps`, balanced accuracy | 99.1 | 99.1 |
| `loads`, 100 × R² | 98.5 | 99.0 |
| `wakes`, 100 × R², with `--decay 5e-5` | 99.0 | 99.3 |

**All but `pumps` may still be rising,** so gaps to them are lower bounds. `logbooks` scores 100.0, and `benchmarks/baselines/` has other workloads without Muon.

Earlier figures for `digits`, `places` and `provinces` can be slightly flattered, since the seal saw some of their test rows.
