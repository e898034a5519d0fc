# Factors of whole or half matrices

**Decision:** a block is a whole matrix, or the fewest nearly square pieces of at most `most_values` weights. The planner chooses that bound, up to 4.2M. The step, the views and the factors all use the same blocks.

## The problem

Blocks had at most 1,024 rows and columns, so a matrix of a model of 50M was about eight. Each sent its own strongest directions, although its neighbours have the same ones.
On the same bytes, halves send two thirds of the directions that a whole matrix does, and eighths a third. [A copy of the step](size.md) had lost 1 to 2.7 points to that.

## What the cut costs in the shipped code

One run each of the learning simulator on seed 11, at c188cf2c: `gearbox`, whose matrices are 256 by 512, from its initial weights. It had 160 sites in cells of 8, 512 rows a member and a budget of 5 models. Only `whole.settings.most_values` differs.

| Each matrix is | Score | Passes | Models sent as gradients |
| --- | --- | --- | --- |
| Whole | 90.5 | 660 | 0.83 |
| In halves | 89.6 | 660 | 0.82 |
| In eighths | 85.0 | 620 | 0.79 |

So halves win back 4.6 of the 5.5 points that eighths lose. Eighths also made fewer passes on the same bytes.
Cells of 8 depend more on each member's directions than cells of 33 do, so the real gain is probably smaller. Nothing was measured at 4M or more, since a run takes three core-hours.

## The options

| Option | Why it lost or won |
| --- | --- |
| Factors of a whole matrix, sent to the owners of its blocks | By arithmetic, 1.5 bits a weight more |
| One owner for a half, which steps it in smaller tiles | It saves processor time, but needs two cuts of each matrix. The table below shows that the time is there. Not built |
| **One cut for everything** | No new message, and less code |

## What an owner pays

One core of a busy machine, with 33 gradients, in one run. Memory is the peak above what the process held before.

| Block | A member's factors | Summing and stepping | Rounding the state | The change | Memory | All gradients at 2 Mbit/s |
| --- | --- | --- | --- | --- | --- | --- |
| 1,250 by 2,500 | 0.3 s | 4.8 s | 1.0 s | 0.9 s | 0.22 GB | 39 s |
| 2,500 by 2,500 | 0.5 s | 16.3 s | 6.1 s | 1.3 s | 0.34 GB | 78 s |

A site of a 50M run had 0.33 GB to spare of its 3 GB, and a whole matrix gains little over halves. So no block has over 4.2M weights.
An owner used to hold all gradients as dense matrices, which would have been 0.4 GB more for a half. It now adds one at a time, and reads them again only if one must be cut back.

A block's longer side is at most 4,096, and at most four times its shorter one if that is over 128. Shaping a change takes the cube of the width in time, and a thin block gains few directions from its length.

## The planner's choice

It takes the bound with the most visits times the root of the directions. The power is a guess from the study's figures, in which a third of the directions cost about as much as a half or a third of the passes.

A finely rounded block costs six times the bytes on the way up. On 600 real sites at 50M, the first layer's owner could not gather it in time, and it missed its steps. So such blocks are now cut and grouped by those bytes.

Plans of earlier releases keep their `side`, and with it their blocks, since their stored views and states are by block.
