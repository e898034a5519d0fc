# The figures of release 0.2.1

These were in `docs/performance.md` until aligning changed the merge. They are kept for comparison.

M is the model's size in float32, and T is the time to send one M on a site's uplink. The *window* runs from the last
training step until the last surviving site holds the model. Its *floor* is the busiest site's planned bytes over its
link. Unless a section says otherwise, a run was on one 32-core AMD EPYC machine, with a process and a kernel-shaped link for
each site and its state on a memory file system. Every final model was recomputed bit for bit. Accuracy has
[its own page](../docs/accuracy.md).

## The merge window

1M parameters, 500 kbit/s (T = 66 s), an emulated round trip of 100 ms, and a budget of 5 models.

```sh
python -m benchmarks.fleet window --sites N --seed S [--faults kill | --faults slow | --precision "3 bits"]
```

Figures are from release 0.2.1, between `61c0f9f` and `a0d856d`, unless they name another commit.

**Against `first-end-to-end`,** alternately on an idle machine, three seeds each. Cells give the median and the range.

| | Seeds | `first-end-to-end` | Now | Over the floor | Target |
| --- | --- | --- | --- | --- | --- |
| 96 sites, no faults | 421 to 423 | 3.24 T (3.23 to 3.31) | 2.42 T (2.42 to 2.43) | 1.09 | |
| 96 sites, 5% killed | 421 to 423 | 4.09 T (4.05 to 4.20) | 2.65 T (2.60 to 2.90) | 1.20 (1.17 to 1.31) | |
| 600 sites, no faults | 401 to 403 | 3.40 T (3.33 to 3.48) | 2.56 T (2.52 to 2.61) | **1.16** (1.14 to 1.18) | 1.15: missed in two runs of three |
| 600 sites, 5% killed | 411 to 413 | 3.89 T (3.80 to 4.20) | **3.06 T** (2.95 to 3.19) | **1.38** (1.33 to 1.44) | 1.35 and 3 T: missed in two runs of three |

Half of the killed sites go silently and for good. The floor is 2.22 T. That of `first-end-to-end` is 2.10 T, with 0.3 bit
less, so compare the windows. In the last row its runs waited longer for the host's processors, which may flatter the gain.

At `3bd8610`, one more run of 600 sites took 2.61 T without faults (1.18, seed 404), and one 2.93 T with kills (1.32, seed 414).

**Other settings,** seeds 431 to 436, with a few cores in other use.

| | Runs | Window | Over the floor | Target |
| --- | --- | --- | --- | --- |
| 600 sites, 5% at quarter speed: the other sites | 1 | 3.32 T | 1.50 | 1.5: met, with nothing to spare |
| 600 sites in 3 bits, no faults | 1 | 1.18 T | 1.23 | 1.25 T: met. The goal of 1.0 T is missed |
| 64 sites, no faults | 3 | 2.36 T (2.34 to 2.37) | 1.08 | |
| 1,000 sites, no faults | 1 | 2.81 T | 1.29 | 20% more than 64 sites: met, at 19% |

The slow sites themselves finish at 5.4 T. The busiest site sent 5% more at 1,000 sites than at 64, and none had more than
103 sockets. Rounding to 3 bits cost at most 0.13 point in fleets of 12 or more; see the [journal](encodings.md).

A site's merge takes about 6 s of a core, so fleets of 600 and more keep most of the 32 cores busy. The
[journal](merge-window.md) follows the rest of the time.

In the runs on this page without faults, `skerry plan` is at most 8% low on the busiest site's bytes. Its window is at most
10% off, or 14% low for 1,000 sites on one machine.

## Separate machines

Whole runs of the reference fleet on two-core virtual machines, whose speeds vary, with a real round trip of 100 ms. Sites
pace themselves to 500 kbit/s. One run each. `python -m benchmarks.machines --help` has the steps. These sites gossip
first, which makes their sums smaller: the floor is 2.1 T at 5 models.

| Sites, machines | Budget | Faults | Window | Over the floor |
| --- | --- | --- | --- | --- |
| 64, 4 | 5 models | None | 2.22 T | 1.05 |
| 1,000, 60 | 5 models | None | 2.41 T | 1.14 |
| 600, 60 | 5 models | 5% killed, half silently and for good | 2.70 T | 1.30 |
| 600, 57 to 60, before 0.2.1 | 2.5 models | The same, on three seeds | 1.62, 1.78, 1.81 T | 1.56 to 1.74 |
| 600, 60, before 0.2.1 | 5 models | A region of 150 sites cut off for 143 s from just before the cutoff, and 3 machines destroyed in the merge | 3.64 T | 1.71 |

From 64 to 1,000 sites, the window grew by 8% and the busiest site's bytes by 1.5%. No site had more than 119 sockets.

In the last run all 570 survivors hold one model, 1.6 points short of centralized, and the region's sites were told that they
were excluded. `verify` recomputed its average, but could not make the checks that need the destroyed machines' logs and disks.

## The real size

50M parameters on 8 two-core machines, with 2 Mbit/s each way (T = 800 s), a queue of 50 ms and a real round trip of 1.2 s.
Halfway through the merge, one machine is cut off and loses power. One run each, and both include that site's contribution.

| Budget | Window | Over the floor (target 1.35) | The daemon's peak memory (target 1.5 GB) |
| --- | --- | --- | --- |
| 5 models | 29.5 minutes, 2.21 T | 1.09 | 1.20 GB |
| 2.5 models | 15.9 minutes, 1.19 T | 1.10 | 1.16 GB |

```sh
python -m benchmarks.machines deal run HOST... --real-size --seed 204    # 205 with --budget "2.5 models"
python -m benchmarks.machines run run HOST --real-delay --trainer process
```

`python -m benchmarks.fleet real-size` does the same on one machine, with an emulated round trip. The
[journal](long-links.md) says how a long link is kept full.

Gossip, checkpoints and the daemon take 1.2% of the training time, against a target of 5%. That is one run, before 0.2.1, of
`python -m benchmarks.overhead --minutes 10`, with 3 exchanges and a checkpoint.

## Beside an all-reduce

`python -m benchmarks.allreduce --seed 1` gives both systems a million random values at each site, on the same links of
1 Mbit/s (T = 32 s) without delay. A kill is silent, and comes halfway. Cells give the window and the busiest site's bytes,
from one run each on a busy machine. The error is relative to the float64 average, at 64 sites.

| | | 16 sites | One killed | 64 sites | One killed | Error |
| --- | --- | --- | --- | --- | --- | --- |
| Equal precision: lossless | Gloo, float32 | 2.03 T, 2.06 M | No result | 2.18 T, 2.09 M | No result | 2e-7 |
| | skerry, lossless | 4.52 T, 4.27 M | 4.98 T, 4.70 M | 4.96 T, 4.54 M | 5.21 T, 4.94 M | 3e-8 |
| Equal precision: 16 bits | Gloo, float16 | 1.02 T, 1.02 M | No result | 1.08 T, 1.05 M | No result | 1e-3 |
| | skerry, 16 bits | 2.96 T, 2.63 M | 3.75 T, 2.77 M | 3.17 T, 2.82 M | 3.29 T, 3.06 M | 4e-5 |
| Our default at 5 models | skerry, about 12 bits | 2.30 T, 2.02 M | 2.50 T, 2.23 M | 2.49 T, 2.11 M | 2.70 T, 2.34 M | 6e-4 |

At equal precision Gloo is two to three times as fast, because it saves nothing. Our default takes a seventh longer than
Gloo's float32, and is a little more exact than its float16. After a kill, Gloo's survivors time out. Ours all held
the same model, and it included the dead site's values in five runs of six.

Sixteen sites ran at `28d8b2d` (lossless with a kill at `5d68c42`), and 64 at `77d4dec`, on ten cores. With two cores
to share, our 64-site merges were limited by the processor and took 3.7 to 8.3 T; Gloo's were not.

## Large fleets on one machine

A whole run of 1,000 sites took 19 minutes and 55 GB, besides its folder, against targets of 20 minutes and 64 GB. The median
site took every step. Its links are sped up until the processor limits the merge, and one site then had **149 sockets,
against a target of 128**: a site closes only idle connections. 600 sites took 15 minutes and 33 GB, beside other work.

```sh
python -m benchmarks.fleet accuracy --sites 1000 --seed 104 --duration 960s --baseline FILE
```

A step of the 1M-parameter model costs 12 to 14 ms of a core, all in, and a site holds about 55 MB, besides 35 MB in the
run's folder. That was measured with 16 to 24 sites to a core, in `python -m benchmarks.fleet accuracy --sites 48`. The
[journal](rehearsal-launcher.md) says where the time goes.

## 600 and 5,000 sites at the real size, on paper

`PYTHONPATH=. skerry plan benchmarks/real-size.toml --sites N`.

| Sites | Cells | Neighbours | Contribution | Sent by a site | Floor | Window |
| --- | --- | --- | --- | --- | --- | --- |
| 600 | 18 | 50 | 11.4 bits | 827 MB | 2.19 T | 32 minutes |
| 5,000 | 156 | 186 | 10.8 bits | 831 MB | 2.20 T | 32 minutes |

At 5,000 sites the neighbours outnumber the 112 connections that a site keeps open, so some handshakes are repeated.

The simulator has run the whole 72 hours for 600 sites, with real byte counts and without faults. The cutoff came at 70.9
hours. The window was 2.18 T against a forecast of 2.40 T. The mean site sent 4.14 M against 4.13 M, and the busiest 4.18 M.
That run takes 47 minutes of a core.

```sh
python -m simulator timing --sites 600 --parameters 50100588 --rate "2 Mbit/s" --round-trip 1.2s --duration 72h --steps 2048 --seed 302
```
