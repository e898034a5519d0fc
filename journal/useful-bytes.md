# The bytes that carry a gradient or its change

**Decision:** from 128 sites on, the result of whole passes has 6.5 bits a weight on a budget of 5 models, where it had 8. From 512 sites on, the planner chooses the cells' size.
At 600 sites and 50M parameters, 3.26 of 5 models are now useful. **The aim was 4.0, and that is missed.** At 2,000 sites the plan's useful part rose from 1.4 to 3.1.

## Where the bytes go

These are models for the mean site, at 600 sites with links of 2 Mbit/s and a VPN that adds 60 bytes to a packet. Nothing fails.
`python -m experiments.visits.spending 1760 600 5` runs the shipped plan, order, seating and ledger with the plan's payloads. It has no network, and its widths 1760 and 256 give 50M and 1M.

| | 50M, before | 50M | 1M, before | 1M | 1M, on 2.5 models |
| --- | --- | --- | --- | --- | --- |
| Passes | 879 | 905 | 711 | 731 | 350 |
| **Gradients and changes** | **3.18** | **3.26** | **2.58** | **2.65** | **0.90** |
| Their packets, acknowledgements and calls | 0.48 | 0.49 | 0.32 | 0.31 | 0.11 |
| States, standbys and new owners' views | 0.41 | 0.41 | 0.58 | 0.60 | 0.29 |
| Passing the result on | 0.28 | 0.23 | 0.28 | 0.23 | 0.20 |
| Kept for a latecomer and the observer | 0.29 | 0.24 | 0.38 | 0.33 | 0.29 |
| Gossip | 0.18 | 0.19 | 0.16 | 0.16 | 0.07 |
| The average, and upkeep | 0.03 | 0.03 | 0.23 | 0.23 | 0.19 |
| The margin and the last reserve | 0.05 | 0.04 | 0.29 | 0.29 | 0.28 |
| Left in the passes' allowance | 0.10 | 0.12 | 0.15 | 0.17 | 0.17 |

Packets add 13% to whatever is useful, so 4.0 would leave 0.48 for everything else. The states alone take nearly that.

## The result's bits

Each site passes the result on once, and keeps enough to give it to a latecomer. So a bit costs 0.08 models, which is 2% of the passes on 5 models and 6% on 2.5. A tenth more passes gains 0.15 to 0.3 points on 5 models.
These are the same final weights, rounded in each way. They are from 600 sites on 2.5 models and seed 821, with 128 rows a visit for `gearbox`, and 256 unchosen ones for `wakes`.

| Bits | Exact | 8 | 6 | 5 | 4 | 3 |
| --- | --- | --- | --- | --- | --- | --- |
| `gearbox`, cells of 16 | 88.41 | 88.40 | 88.33 | 88.26 | 87.89 | 85.84 |
| `gearbox`, cells of 33 | 88.78 | 88.77 | 88.77 | 88.57 | 88.11 | 86.15 |
| `wakes`, cells of 33 | 78.72 | 78.72 | 78.57 | 78.11 | 76.22 | 68.46 |

We first chose 6 bits by `gearbox` alone, but a regression loses three times as much, which is about all that the saved bytes gain. No transformer was measured.
So the result gets 6.5 bits on 5 models, 5.5 on 2.5 or less, and one more for each doubling, up to 9.5. Fleets of under 128 sites keep 8, since nothing was measured there.

## The cells' size

One cell makes each pass. With 2,000 sites in cells of 32, the hours allowed 22 laps, and 1.75 models went to gossip for lack of any other use.

| 2,000 sites and 50M, with 15% offline | 32 | 48 | 64 | **96** | 128 |
| --- | --- | --- | --- | --- | --- |
| Passes | 1,302 | 1,353 | 1,147 | **940** | 795 |
| Useful models | 1.33 | 2.09 | 2.34 | **2.98** | 3.36 |

These are the planner's figures. No accuracy was measured with such cells. In the fault simulator, two calm cells of 96 made ten passes with all their members, in 209 s each where 222 were planned. Cells stop at 96, since a site then already has about 120 neighbours. At 5,000 sites the hours still bind: 1,352 passes have 1.65 useful models.
At 200M parameters a member's own link binds, since a visit takes about eight minutes with any cells. 600 sites make 360 passes with 1.3 useful models. With `cell_size = 96` they would make 324, with 3.4.
The planner does not choose that by itself. When it tried large cells for few passes too, it gave a small model in a short run six cells and blocks of 256 by 256, which nobody has scored.

With few bytes, smaller cells make more passes. We expected cells of 16 to win clearly on 2.5 models. In the runs above they made 454 passes for 253, and scored no better, since each pass had half the rows and the states took 0.34 models for 0.18.
So the planner weighs passes against members, by exponents that were fitted by eye to [the study of size](size.md#half-the-bytes), and leaves the usual size unless another is 4% better. That gives cells of 24 there.

## What was left alone

| Idea | What it would give at 50M | Why not |
| --- | --- | --- |
| The result as a change from each cell's view | About 0.13, now that the result has fewer bits | A latecomer has no view, so its reserve stays. The seal would need a different message for each cell, and the daemon a map from blocks to the model's tensors |
| Several neighbours share a latecomer's download | 0.15 | One finished neighbour is promised to be enough, and [an eighth of a copy was a bug](bug-one-neighbour-was-not-enough.md) |
| Gossip gets 1.5% for 4% | 0.11 | The fallback gets worse, and nobody has measured what the passes' start loses |
| Reserves are released sooner | Nothing | The commit's slack already goes to the passes. The rest guards the cap against lost disks until the end |

In bad weather the hours bind before the bytes do at 50M: the plan fills 50 of 56 hours with 828 passes. There a quicker visit is worth more than any of these.

**Tests.** `tests/planning/test_visits.py`.
