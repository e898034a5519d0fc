# Times that were measured on earlier releases only

These were in the manual until 0.15.0. M is the model's size in float32, and T is the time to send one M on a site's uplink. A *floor* adds up the busiest link's bytes, and two hops for each pass.
Unless stated, the model has 1M parameters, links have 500 kbit/s and 100 ms, and the budget is 5 models. Misses are bold.

## 2,000 sites

One run of `wakes` on 0.8.0 at 6f6a5d9, on 16 machines of 8 cores, at 16 Mbit/s and 20 ms, with 5% killed across the merge. All 1,901 survivors hold one model, with an R² of 97.0, and `verify` recomputed its average.

```sh
python -m benchmarks.machines deal run HOST... --task skerry.workloads.wakes --sites 2000 --seed 701 \
    --rate "16 Mbit/s" --round-trip 20ms --duration 46min --align-time 40min
```

| | Measured |
| --- | --- |
| The average, with 16 sites to a core | **95 s** |
| A whole pass | 0.97 s, where the plan says 0.74 |
| The seal | **29 s** |
| The whole merge, with 2,040 passes | 40 min, which ended **3.4 min past the deadline** |
| `status` of all sites, from 8 busy cores | 7 s |

## Measured on release 0.4.0

These have not been measured again. That release had only sketched passes, and its large fleets trained and averaged a larger core.

### The average while sites crash

From the cutoff until the last surviving site holds `average.safetensors`, on real nodes after real training. Of the killed
sites, half go silently and for good.

```sh
python -m benchmarks.fleet window --sites 600 --faults kill-in-commit --passes 0    # see the line "averaged"
```

| | No faults | 5% killed | Target |
| --- | --- | --- | --- |
| 66 sites on 8 cores | 0.31 T | 0.48 T | |
| 600 sites on one quiet machine of 32 cores: the median of six seeds | | **0.77 T** (0.72 to 0.91) | 0.6 T |
| 600 sites on 12 shared machines of 8 cores, through `benchmarks.machines` | | **0.63, 0.66 T** | 0.6 T |
| Gloo's all-reduce of 16 sites, in float32 and float16 | 2.02 and 1.02 T | No result | |

A site sends 0.17 M, and holds at most 96 sockets. One that dies silently must be given its grace period, so the floor with deaths is
0.43 T. On one machine the sites also wait for processors: the median site needs 11 s to freeze, where it would need under one alone.

In the simulator, window and bytes are the same from 64 to 1,000 sites without faults, and **with kills the window grows from 0.37 to
0.54 T** (`python -m experiments.merge.average_window`, three seeds and one). `python -m benchmarks.allreduce` times Gloo. At equal precision it is over
twice as fast, because it saves nothing.

### Sketched passes and the seal

Sketched passes against the floor with gradients, **simulated** by `python -m experiments.merge.turn_timing`, in the worse of two seeds with faults.

| | No faults | 5% killed | 5% at a quarter speed |
| --- | --- | --- | --- |
| 96 sites | **1.44** | **1.53** | **1.61** |
| 66 sites, 50M parameters, 2 Mbit/s, 1.2 s | 1.05 | 1.09 | 1.20 |
| Target | 1.25 | 1.25 | 1.5 |

A pass of the small model is six packets, and takes four hops where the floor counts two. No tree of full packets could get below 1.33.

On real TCP, **a pass takes 1.97 s where 3% of packets are lost,** against 0.8 s without loss and a floor of 0.45 s
(`python -m benchmarks.links passes --slices 8 --loss 0.03`). A transfer like the real size's hand-over takes 1.04 times its bytes'
time, and **1.57 times where 0.1% are lost**, or 1.20 with `congestion = "bbr"`.

### Crowded machines

The plan assumes idle processors. With 400 sites on 32 cores, at 16 Mbit/s and 20 ms, a run of 8 minutes ends 5 minutes late,
with all of its passes, and upkeep takes 2.3% of the budget.

In `skerry local`, 600 sites hold 28 to 32 GB up to the average, and **44.5 GB** at the peak. On 16 shared cores, they took
**34 minutes** for 476 of about 500 passes, where the whole run was planned for 8.
