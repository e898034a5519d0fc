# Constraints are stated by `project`, and no longer replayed

**Decision:** a task or a loop states its constraints in `project(model)`. One that training applies without it is refused, with that line to add.

## The problem

0.7.0 replayed a loop's body, and stepped its optimizer at a rate of 0, to find out what it did to the weights. Three wrong answers were left, each with status 0:
a clamp that ran less than once in 16 batches, a clamp in an optimizer that also decays, and a bound on a standardised layer that was first reached after 31 batches.
Each fix had moved the error: waiting for rare writes took a reloaded model for a constraint.

## Options

| Option | Result |
| --- | --- |
| Keep the replay beside `project` | The three misses stay, and need a detector of their own to be listed. Not built |
| Refuse every write outside a step | It would refuse decay by hand, noise, Lookahead and a return to the best weights. Not built |
| **Detect, and refuse** (0ca026c) | All three are refused. Decay, noise and Lookahead are named in `status`, and go on |

The detector is the one that 0.7.0 had for standardised layers, now for all weights and for the whole run. The price is one line for every released program with a clamp.
A run that 0.7.0 began is not stopped: such a site trains on, takes no part in aligning, and says so.

## Raw units

`project` is written for the shipped model, so a standardised layer is folded, projected and unfolded after each update. Only the tensors that moved are written back.
So a clamped weight leaves the standardised bias alone, and the raw bias makes up for it. Keeping the raw bias would shift the layer's output by the clamp times the readings' mean.
Leaving such layers unstandardised would have been shorter, but then a bound and raw readings could not go together.

A correction is rounded. Its grid keeps a tensor's extremes, which are not the raw bounds, so such a layer is rounded towards the average: a value between two that keep a bound keeps it too.

## What cannot hold

The average must stay the exact average, and the seal needs no trainer. So a constraint that is not convex, such as a unit norm, holds only if a correction ships.
The scores then carry `constraint_breach`, and `verify` fails the model.
