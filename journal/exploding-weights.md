# Telling exploding weights from learning ones

Unsound weights must never leave a site. NaN is easy to see. An explosion is not, because honest weights grow too.
Chosen: a limit that rises with the square of the step count (`training/soundness.py`).

## How the first rule failed

The first rule allowed eight times the norm at the last check. It looked safe, and checking often looked safer still.
It is the opposite: checked after every step, the rule allows a factor of eight for every step.

A run of nine real sites showed it (`tests/trainer/test_troubled_fleet.py`). One site multiplied a layer by 1.5 at each
step. Its weights passed every check and spread by gossip, so that healthy sites were the ones to roll back. The final
model scored 62% at one site, against 93% in a four-site run of the same task without trouble.

## Options

`python -m experiments.training.explosions`. The first three columns give the largest norm that passed, as a multiple of
the initial one, for weights that start to grow at step 300.

| Limit | x1.02 a step | x1.5 a step | x50 a step | False alarms in 17 honest runs |
| --- | --- | --- | --- | --- |
| 8 x the norm at the last check | until float32 overflows | until float32 overflows | 1 | 0 |
| 8 x the initial norm | 8.8 | 7.6 | 1 | 1 |
| **3 x a parabola through the lowest point so far** | 10.3 | 5.1 | 1 | 0 |

The honest runs are five workloads with three optimizers for 300 steps, and two long runs with Adam at a rate of 0.01.
In the short ones the norm grew by 2.8 at most, and a fixed multiple of the initial norm looked as good as anything. In
the long ones it grew by 5.6 (4,096 steps) and 11.9 (20,000 steps). A fixed limit then stops the site for good, since
every retry meets it again, and 72 hours flat out is far more steps than that.

The parabola costs one number of state. Its weakness, since [narrowed](bug-15-steady-explosions.md), is in the table: growth of 2% a step is close to what it permits,
so it reaches ten times the initial norm before it is caught. It also sees only the norm of the whole model, so one small
layer can grow by much more.

## What a rollback restores

The weights, the optimizer's moments, the gossip state and the step count go back. The data position, the random state
and the rate do not: an exact replay would meet the same bad batch and fail again.

A site whose every step made NaN showed a second fault. Each rollback threw away the gossip since its checkpoint, so it
soon counted as behind, fetched its peers' model, rolled back, and fetched it again, dozens of times and on their
budgets. Now a site checkpoints as soon as it has caught up, and one that rolls back twice within 32 steps rests for
twice as long each time, following its peers by gossip meanwhile.
