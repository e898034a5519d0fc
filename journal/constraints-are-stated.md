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
At first that needed held-out rows, though the check reads none. Now every site makes it on the final model.
Refusing such a `project` in `plan` was not built: it holds whenever a correction ships, and nothing tells beforehand whether one will.

## Rare clamps in a step, and steps that are taken back

The detector repeats what follows a step on huge stand-ins for the weights, and looks at whether they shrink. It erred both ways.

| Error | Root | Change |
| --- | --- | --- |
| A clamp in every 50th step of an optimizer, or behind an `if` there, went unnoticed | Steps were looked into only for 31 batches | Every update of an optimizer that is not torch's own, or has hooks, is looked into |
| Magma and DAdaptAdaGrad were refused as bounds | A copy from before the step had no stand-in, so it looked small | Values that owe nothing to the current weights and replace them count as huge too |
| Magma was still refused for a lone bias | One value that goes back three times looks like one at its bound | Not in a loop that has been seen to take a whole tensor back |

Of the 113 optimizers of `pytorch_optimizer` that run in a plain loop, two were refused as bounds in 50 steps, and now none is. DAdaptAdaGrad is still refused, truly, for computing the weights from its own state.
The price is that an update of a tiny model with such an optimizer takes 2.4 ms, where it took 0.5. A `project` turns that off.

Not built: watching a tensor's extremes across steps, since in float32 those recur by chance. Dropping the stand-ins would lose bounds on standardised layers, which training need never reach.
A loop that took back single values by lot was refused, since its largest value kept returning, as at a bound. Once a loop has been seen to give three unlike values their last ones back, an extreme must return 32 times in a row, for 3.
An optimizer that reset a few weights now and then was refused at the second reset. Now a quarter of the values that it makes small must be those of the time before. Resetting the same unit twice in a row is what pruning does, and is still refused.

## Parameters outside the model

A critic, or the learned weights of a loss, went back to their first values at a restart, with nothing said. Which parameters an optimizer steps is a fact, so nothing is inferred:
checkpoints hold those of the optimizers that `join` was given, and any other that is stepped in two batches and is in no state of `extra` is refused.
Saving those too was not built, since after a restart nothing says which unnamed optimizer is which.

At first any weight counted that was in a stepped optimizer in two batches. That refused a frozen teacher under a probe, and a probe that is reset for each evaluation, which a restart cannot harm.
A weight now counts only if a step goes on from values that a step of an earlier batch made. That missed a critic that the loop rescales between steps.
It now also counts if, four times in a row, it is those values times one factor for all, or for each row or column. A lone number that is rescaled, or any other rewriting of all values, still looks like a probe that begins anew.
