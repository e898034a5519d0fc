# How much a site computes

Release 0.2.1 offered two settings, and both were wrong for a real run. With the advised 2,048 steps of 32, a site of 16
million rows saw 0.4% of them. Without `steps` it trained flat out, and a faster machine gave a worse model. On
`experiments/training/noisy_regression.py` (4 real sites, 70 s, 3,000 rows each, noise of 0.4):

| | Batches at a site | RMSE |
| --- | --- | --- |
| 0.2.1, `steps = 2048` | 2,048 | 0.416 |
| 0.2.1, flat out | 52,000 | 0.522 |
| Now, without `steps` | 2,048 | 0.419 |

## More updates, or larger ones

Compute can buy either. These are from the learning simulator, seed 1, with the plain average and 1.6 models of gossip:
`python -m skerry.learning.simulate "task=tones sites=8 seed=1 steps=N batch=B"`. Each cell is one run.

| Updates x rows | `tones`, 200,000+ rows a site | The same with a plain AdamW loop | `tones` cut to 16,000+ rows | `turbine`, 1,400 rows | `tiny`, 16 sites |
| --- | --- | --- | --- | --- | --- |
| 2,048 x 32 | 73.9 | 64.8 | 73.2 | 70.7 | 73.9 |
| 2,048 x 128 (160 for the cut rows) | 88.8 | 71.7 | 82.9 | | |
| 2,048 x 256 | | | | | 71.5 |
| 2,048 x 512 | 95.5 | | | | |
| 4,096 x 64 | 90.2 | | | | |
| 8,192 x 32 | 91.5 | 81.4 | | 67.9 | |
| 8,192 x 128 | 97.9 | | | | |

- By itself, a batch 16 times as large gains 21.6 points on many rows, at an unchanged rate, and drift falls from 0.10
  to 0.05. I had expected the default optimizer to overshoot, since it sizes a step by the gradient's norm. It did not.
- By itself, four times the updates gains 17.6 points, and at equal rows it beats the larger batch by 2.4 to 2.7.
- On few rows both hurt: four times the updates loses 2.8 points, and eight times the batch 2.4. My first design had
  8,192 updates for everyone, and this result ended it.
- Few exchanges did not make more updates worse: with 61 rounds, `tiny` had 74.8 at 2,048 updates and 75.5 at 8,192.
  That is 134 updates a round, and the planner goes no further than 128, because nothing beyond was measured.

So the rows set both limits, and the machine only decides whether a site reaches them. A site makes one update for each
8 of its rows, between 2,048 and the plan's most. Its batch grows until it sees its rows 16 times. A site with up to
about 6,000 rows trains exactly as `steps = 2048` did.

Not measured: noisy data of 10,000 to 100,000 rows a site, where 16 passes may be too many, and more than 8,192 updates.

## Real sites

`skerry local benchmarks/compute.toml`, 8 sites on 8 cores for 300 s at 5 models, against `skerry baseline`.

| Seed | Passes allowed | `batch_size` | Rows drawn at the median site | Accuracy, balanced | Baseline |
| --- | --- | --- | --- | --- | --- |
| 2 | 4 | 32 | 0.8M | 97.94, 96.90 | 99.99, 99.98 |
| 2 | 16 | 32 | 1.3M, all that it had time for | 98.52, 97.90 | 99.99, 99.98 |
| 3 | 16 | 128 | 2.0M, likewise | 99.18, 99.06 | 99.99, 99.99 |

Four passes missed the 2 points, so the limit is 16. The last run also had later changes to gossip and aligning, so its
gain is not the batch's alone.

The baseline that wins here is SGD with weight decay, and AdamW stops near 99.0. The fleet's recipe does not decay plain
matrices, which is my guess for the rest of the gap.

A transformer of 12.6M parameters scored 96.61 and 94.70 balanced, against 98.15 and 96.97 for centralized AdamW at one
rate. Its sites had time for 871 of their 1,024 steps, and the baseline had the rows of all 1,024. No GPU was to be had,
so `benchmarks/sequence.toml`, with 50M parameters, has not been run.

## The time of an update

An update ends when it has its rows, or when its slot of the run's clock is over. The slot ends at a fixed time, so
gossip and checkpoints come out of it and no backlog builds up. A site that was down gives each update 45% of a slot
until it has caught up. The alternative, a batch count fixed from a timing at the start, would have failed whenever
another program took the processor. It was not built.

Batches are accumulated, and are never made larger, so memory, BatchNorm and a loss that compares rows stay as the user
tested them. The price is speed: a batch of 32 of `tones` costs 4.5 ms, most of it overhead.

## A user's own loop

The loop calls `optimizer.step()` with every batch. A hook hides the gradients from all but the last step of an update,
and gives that one their mean. Scaling the rate down would have been simpler, but Adam's small steps do not add up to
one step on a large batch, and so it was not built.

Schedulers needed the same care: a cosine of 2,048 steps would have turned round and risen again, and `OneCycleLR`
raises. Their steps are undone and made again by the run's progress. On 4 real sites of `tones` for 180 s, one unchanged
loop (AdamW, `OneCycleLR`, batches of 128) scored 84.3 with `steps = 2048` and 96.7 without.
