# One learning simulator

**Decision:** `python -m skerry.learning.simulate` is the only simulator of learning. It runs the shipped recipe and gossip
in lock step, on any task file, and it ships with the package.

Before it, each question had brought its own simulator: `experiments/learning/simulate.py` and `stacked.py`,
`experiments/workloads/trial.py` with `variants.py`, `experiments/batchnorm/compare.py`, and a loop in the recipe's tests.
They differed in their schedules, two had arithmetic of their own, and they varied constants by `setattr`. So their
figures could not be compared, and a result from `stacked.py` had to be built and measured a second time. Commit 45970f6
has all of them. Older entries of this journal cite them, and their raw results are still in
`experiments/learning/results.txt` and `experiments/workloads/results.txt`. Their narrow models are now task files in
`experiments/workloads/`.

We gave up `stacked.py`'s speed, which came from holding a whole fleet's MLPs in one tensor. That works for one kind of
model only, and does not run the code that ships.

A trial costs what its sites' steps cost. 600 sites of `tiny` with 1,024 steps took 206 s on 8 AMD EPYC cores, and 96 sites
of `turbine` with 2,048 steps took 619 s on 4. `device=cuda` has not been timed.

## Pooling a cell

With turns, a run has 4,800 passes of 33 sites, and coding each site's addend takes an hour. `align.pooled=true` lets each cell act as one
site, which draws its rows from its members in proportion, and takes a sixth of that. It leaves out the rounding of single sites' addends.
On `provinces` the two stayed together for the 11 turns that were compared: 39.9, 57.0, 65.4 and 68.3 with single sites after 1, 5, 7 and 11
turns, and 37.7, 55.8, 64.1 and 67.9 pooled. On `turbine`, seed 1, 600 real nodes and the pooled simulator both scored 92.4.

An average of 600 sites takes 17 to 55 minutes on 8 cores, so `cache` keeps it. With `align = false`, gossip trains all of a model's weights, and
600 sites of `gearbox` or `wakes` died near their end on a machine of 32 GB, probably for lack of memory.

## Speed on 32 cores

A member's gradient on 1,024 rows of `gearbox` is 6.9 GFLOP. One AMD EPYC core does 90 GFLOP/s through MKL and 190 through oneDNN, both in float32. So 800 passes of 33 members
have a floor of 30 s on 32 cores, and 2,048 steps of 600 sites one of 44 s.

We timed `task=gearbox sites=600 seed=701 budget=5 hours=72 steps=256 turns=whole align.most_passes=6 workers=32` alternately, three times each. c127136 took 297 to 315 s.
0c62bde took 319 s once, and twice passed our limit of 330 s while the host was busy. So the table has the one quiet run of each.

| | 0c62bde | c127136 | Floor |
| --- | --- | --- | --- |
| A step of all sites, with gossip | 0.59 s | 0.63 s | 0.02 s |
| From the last step to the first pass | 47 s | 39 s | |
| A whole pass | 0.63 s | 0.49 s | 0.04 s |
| Accuracy after 135 passes | 83.1 | 83.4 | |

At those rates a run of 64 steps and 800 passes takes 8.5 minutes, in place of 10.5. One of 2,048 steps takes up to 29, which is why a forecast trains only 128 such sites. Neither was run whole.

| Change | By itself |
| --- | --- |
| A fit on 256 rows, as nodes take, and not on a batch of 1,024 | It was 30% of a member's time. It draws other rows |
| oneDNN for a member's gradient | 101 to 54 ms |
| Each worker adds up its own contributions | The second row above |
| oneDNN for everything: dropped | A run of `tiny` went from 23 to 30 s |
| oneDNN for local steps: dropped | 4.8 to 3.4 ms for a lone gradient, and nothing in the fleet |
| Keeping freed memory in training too | Nothing that could be seen |

What is left:

- A step takes 32 ms when 32 cores each go round 19 models, which is several times its time alone. We suspect the memory's bandwidth, and did not measure it.
- A cell of 33 takes two rounds on 32 workers. Every worker decodes each change, and a 1M model has blocks for only a third of them.
- Gossip's transform takes 130 ms at a length of 64 x 8,191, and 5 ms at 64 x 8,000. That is a quarter of a short training. Other lengths would change what is sent.

## One run at 10M parameters

`large_gearbox` has 9.7M parameters and nine times the rows of `gearbox`. At 600 sites, seed 701 and 5 models, its last pass scored **87.6**, where `gearbox` scored 97.0 with the same settings, those before 2e0aa99a.
Only 32 sites trained before the passes. It has no baseline yet, so its gap is unknown, but at most 12.4. It took nearly two hours on four busy cores.

It was still rising steeply: 69.5 at half of the passes, and 85.2 at nine tenths. A visit took 1,024 rows, as for the small model, so it saw each row a ninth as often. More rows are the first thing to try.
