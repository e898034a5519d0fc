# What an exchange sends

**Decision:** one power iteration on the two sites' difference, in four turns. Measurements are sent modulo 11 steps,
and directions are entropy-coded (`learning/gossip/methods/`, `learning/coding.py`). Figures are single runs of seed 0, from
`experiments/learning/results.txt`; differences under 0.3 are noise.

## Rounding the difference without knowing it

The first version rounded each site's change from the start to 4 bits, and subtracted. But a narrow model ends a run
within 2 to 5% of that change from the fleet's mean, while 4 bits leave an error of about 20% of it. The sketch was
mostly noise.

Neither site knows the difference, but the receiver knows nearly the value that it is being sent. So the sender leaves
out the high digits. That needs the size of the difference in advance: the first turn guesses it from past exchanges,
and the third measures it from 24 values sent in full. A pair spends 12.2 bits for each value of a direction, against
16, and the error is about 30% of the *difference*.

| Bits for a direction's value (96 sites, narrow, rank 12) | 32 | **2.5** | 1.5 |
| --- | --- | --- | --- |
| Accuracy | 92.5 | **92.6** | 92.3 |

The 1.5-bit row has fewer bytes, not more rank. We did not get to compare them at equal bytes, nor to measure this
coding apart from the other changes.

**A bug worth remembering.** The transform that spreads a difference over all values was first drawn once. For tensors
sent whole, the 24 gauge values were then always the same coordinates. Exchanges drove those to zero, the estimate of
the difference shrank, all other coordinates went out of reach, and small models drifted apart without limit. The unit
tests passed; a test in which sites must learn classes that they never see caught it. Now each exchange draws a new
transform.

## Choosing the directions

| Option | Setting | Accuracy |
| --- | --- | --- |
| **Random probes** | 96 sites, narrow, rank 12 and 4 | **92.5**, 91.7 |
| A second power iteration, which doubles the bytes | rank 4 | 92.4 |
| The leader's own recent movement, which saves a turn and a third of the bytes | rank 12 | 92.3, with ten times the drift |
| The same at equal bytes, on a wider model | 32 sites, 384 and 320 units | Diverged, against 90.3 |

A second iteration buys about what twice the rank would, and costs two more turns. Probes warmed by the leader's
movement or by the last sketch are built in `stacked.py`, but their only trial was one in which every option diverged
for [another reason](safety.md), so they are undecided. Shared subspaces, complementary peers and distillation were not
tried.

## Sharing the rank

| Ranks of the three layers | 12, 12, 12 | 3, 12, 12 | 12, 3, 12 | 12, 12, 2 |
| --- | --- | --- | --- | --- |
| Accuracy | 92.5 | 91.8 | 92.1 | 92.6 |
| The starved layer's drift | | 0.25 | 0.28 | 0.02 |

A starved layer costs accuracy just when its drift rises, and every exchange measures that. So a layer's rank follows
its drift, over the square root of what a rank costs.

## How far to move

| Option | Accuracy |
| --- | --- |
| Inertia of rows to the power 0, **0.5**, 1 (96 sites, narrow) | 92.5, **92.7**, 92.4 |
| Power 0, 0.3, 0.6 (shipped code, `tiny`, 24 sites) | 89.0, 89.2, 89.4 |
| Overshooting the midpoint by 30% (32 sites, wider) | 91.9, against 91.8 |

Inertia gains little here. We kept it for fleets where giants meet sites with a handful of rows, which we did not
measure.

## Is there a better exchange?

A model without a core is short of bytes: four times the gossip took `bearing` from 55 to 67, a narrow `echoes` from 45 to
53, and `tiny` with very uneven sites from 80 to 84. So we measured, in the [one simulator](learning-simulator.md), how much
of the squared difference between two sites one exchange removes.

| Matrix, and mean rank | Removed | A perfect basis from one iteration | The best basis of that rank | Share of the values sent |
| --- | --- | --- | --- | --- |
| `turbine`, 178 by 178, rank 40 | 0.42 | 0.56 | 0.74 | 0.45 |
| `bearing`, 64 by 384, rank 6.5 | 0.14 | 0.19 | 0.34 | 0.12 |
| `echoes`, 64 by 192, rank 5 | 0.11 | 0.14 | 0.27 | 0.11 |

Exchanges soon remove the large directions, and what is left is nearly flat. There a sketch removes about the share that it
pays for, and even a perfect basis would only double that. Nothing that we tried came nearer:

| Change | `bearing`, seeds 1 and 2 | Uneven `tiny`, 64 sites |
| --- | --- | --- |
| None | 56.4, 55.0 | 81.3 |
| 4.9 bits a value in place of 6.1, for more rank; 4.1 bits | 57.5, 53.2; 53.9 | 80.8; 79.2 |
| Overshooting the midpoint by 30% | 57.9, 51.8 | 81.8 |
| Twice the drift correction | 55.8 | 81.5 |
| Ranks by drift alone; by drift over cost | 53.8; 56.1 | 81.6; 81.5 |
| Four times the batch | 56.6 | 81.2 |

At 1.6 models, then, a model that needs all of its weights is mixed only some ten times in a run. Its sites end 0.8 to 0.9
apart, and aligning must do the rest. That is why `echoes` stays far from its baseline.

We did not build primal averaging or a trailing average of the weights. The outer momentum is of the first kind, and more
of it did not help. The falling rate and the average over sites already do what the second would.
