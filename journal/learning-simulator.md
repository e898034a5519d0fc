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
