# Withheld rows

**Decision:** windows are known by their overlap with their neighbours. A site withholds one short series whole, and of a
long one stretches with margins.

## The problem

On NASA's C-MAPSS, real nodes ended at an RMSE of 20.6 while their withheld rows said 5.3. Only `read_rows` told skerry
that rows were windows. Those cut with NumPy were withheld at random, and each shared 29 of its 30 readings with rows that
trained. Margins alone would not do either, since a model can tell which of six engines it is looking at.

A group column would serve only `read_rows`. But a run of overlapping windows *is* a series, whoever cut it, and two
comparisons of tensors find it. Windows that were shuffled beforehand, and groups without windows, are not found.

## How many series

`experiments/structure/engines.py`, with 16 sites of six engines. R² is on the last window of each of the 100 test engines.
Simulated, with an LSTM of one layer, 11 models' budget and 2,048 rows a pass, on seeds 1 to 4:

| Withheld | R² | Mean |
| --- | --- | --- |
| 8% of the rows, so an engine at half of the sites | 86.4, 85.3, 86.9, 84.9 | 85.9 |
| **One engine at nearly every site** | 84.2, 86.9, 88.2, 87.6 | 86.7 |

That difference is within the noise. What decided it was a run with two layers in which the few withheld engines were all
easy ones. No pass seemed to help them, so the fleet kept none and ended at 77.7.

## Real processes

Two layers, 5 models, raw units:

| Seed | Withheld | R² by withheld rows | On the test engines | The average, on those |
| --- | --- | --- | --- | --- |
| 0 | At half of the sites | 85.5 | 85.6 | 80.1 |
| 11 | At nearly every site | 87.4 | 81.9 | 76.2 |
| 12 | At nearly every site | 86.3 | 85.5 | 74.8 |
| 13 | At nearly every site | 86.6 | 84.0 | 78.9 |

An RMSE of 14.3 is an R² of 87.3, and 20.6 one of 73.6. Centralized Adam, on four seeds, has 87.6 to 90.0 at the step that
is best on the test engines, and 82.6 to 85.4 at its end. So the fleet matches centralized training that does not stop early,
and **misses the 2 points in two runs of four** against 87.3.

## With today's aligning

Fresh seeds, 16 real nodes and 5 models. The machine was overloaded, so sites took 991 to 1,982 of their 2,048 steps, and seed 21 had bytes
for only 230 of its 256 passes. *Central* is `engines.py SEED 800`, at its end.

| Seed | R² by withheld rows | On the test engines | The average, on those | Central | Central, without the withheld engines |
| --- | --- | --- | --- | --- | --- |
| 21 | 86.6 | **84.2** | 78.8 | 86.6 | 86.7 |
| 22 | 86.1 | **85.0** | 76.5 | 88.7 | 88.3 |
| 23 | 87.7 | 87.0 | 78.6 | 88.9 | 88.8 |
| 22, with `steps = 256` | 87.6 | 87.0 | 79.1 | | |

So **the default still misses the 2 points in two runs of three.** Giving up one engine in six is not the cause, as the last column shows.
Simulated, on seed 1, with 0.9 models of gossip and 1.4 of passes:

| Before the cutoff | Drift | The average | Aligned |
| --- | --- | --- | --- |
| 2,048 steps, which go 60 times through a site's rows | 0.71 | 74.3 | 84.1 |
| The same, with a small fleet's weight decay for classifiers, at 0.002 | 0.35 | 73.6 | Not run |
| 512 steps | 0.71 | 76.0 | 86.4 |

The rows of 2,048 steps ran the LSTM in bfloat16, for speed. Our best explanation is overtraining, which costs centralized training as much: it ends at
86.6 to 88.9 after 800 steps, and at 82.6 to 85.4 after 2,000. Fewer steps gained 2 points in both of the fleet's comparisons. But a score on 100
engines varies by as much from seed to seed, and a cap on a site's epochs would change every small site's run, which we have not measured on
the built-in workloads. So the default stays. Let sites stop by their withheld series, or cap the epochs, once that is measured.
