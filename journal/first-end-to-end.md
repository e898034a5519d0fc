# The first end-to-end commit

The tag `first-end-to-end` is commit `0e7810d`. Later gains are measured against it. At that commit `skerry demo`
passes all five promises, and the two benchmark commands below exist.

All runs had 96 sites in 3 cells, the 1M-parameter turbine task and a budget of 5 models, for which the planner chose
11 bits. Each ended with one distinct final model, which `verify` recomputed bit for bit. The machine had 32 cores and
was shared with other heavy jobs.

## Accuracy and bytes

```sh
python -m benchmarks.fleet accuracy --sites 96 --seed 1 --duration 6.5min
```

| | |
| --- | --- |
| Accuracy, against centralized | 86.48 against 91.00: **a gap of 4.5 points**, and the same in balanced accuracy. Promise 5 is missed |
| Steps | 2,048 at the median site, 1,789 at the slowest |
| Killed in the merge | 5 sites, all before they were saved, so 91 contributed |
| Most sent by a site | 17.7 MB, or 4.30 models |
| The merge's share of all bytes | 51.3% |
| Memory | 6.6 GB, or 69 MB a site |

Two earlier runs of the same seed were given too little time for the load on the machine. With 1,163 and 1,545 steps
at the median site, they scored 85.69 and 85.83. So nearly doubling the steps bought 0.8 point, and the gap is not a
matter of steps.

## The merge window

```sh
python -m benchmarks.fleet window --sites 96 --seed 1 [--faults kill]
```

Kernel links of 500 kbit/s, so T = 65.8 s; a round trip of 100 ms. The floor is 2.11 T.

| Faults | Window in three runs | Best, over the floor | Most sent |
| --- | --- | --- | --- |
| None | 3.66, 4.16 and 3.69 T | 1.73 | 2.33 to 2.44 models |
| 4 sites killed, 2 of them silently and for good | 4.26, 4.52 and 3.80 T | 1.80 | 2.70 to 2.87 models |

The load average was 600 to 950 during the first two runs of each row, and 100 to 400 during the third. So these are
upper bounds: to claim a gain, time this commit again, alternately with the new one, on a quiet machine.

In the first fault-free run, storing should have taken 74 s. The first site was saved after 76 s, but the last after
124 s. Summing and spreading then took until 240 s, against a planned 65 s.
