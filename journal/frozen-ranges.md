# Ranges are frozen before the run

**Decision:** the plan holds the scales of raw readings, and nothing moves them. They come from the parent, from ranges that
the task states, or from rows that `plan` can read. A model with stated ranges clamps its features. A loss is called, and
never inspected.

## The problem

Up to 0.13.0 each site measured its first batches, the fleet gossiped a panel of profiles, and scales moved under the
weights until all agreed. A tensor subclass followed the outputs through the loss to find its targets and its slope. A trial
of up to 1,024 steps decided whether to scale at all. That was 2,700 lines, and the cause of eleven known issues: no single
linear scale suits both a code of -9999 and the wind speeds beside it, a late site could not be given room, and each new way
to write a root stalled Adam.

## What was chosen

- **Layers are still scaled where a trace finds them,** so a plain model needs no edit and last month's file keeps its
  scales. `plan` measures them once, on `heldout()` and up to eight sites, and leaves out a site that is far from the rest.
- **Far values need a clamp, and a clamp needs a place in the model.** A plain model's file has none, so `plan` refuses far
  values and prints `Standardized(model, features=...)`. The limits are in the code and not in the state dict, so files of
  `Standardized(features=8)` still load, and wider ranges keep a parent's weights. A plain parent cannot be wrapped, so it
  gets `skerry.clamped`.
- **The targets of a last layer come from the contract.** The model is run with made-up outputs of that layer, which shows
  which unit writes which quantity and what the model adds to it.
- **torch's own losses are balanced by their definition.** Any other loss gets one constant, which `plan` measures by calling
  it on outputs that are off by a spread. That keeps SGD stable in any unit, and leaves the targets' weights as written.
- **Each site checks its rows against the plan before its first step,** and otherwise fails with the column's name.

## Figures

Simulated fleets on seed 3, just before and after the change, in accuracy or R²:

| Raw readings | Before | After |
| --- | --- | --- |
| A classifier in engineering units, 8 sites | 96.95 | 97.00 |
| A classifier with one wild row, 8 sites | 95.72 | 95.72 |
| A regression with a sensor that is stuck at one site, 4 sites with passes | 99.64 | 99.65 |
| A forecast that is transposed with `.mT`, likewise | -2,288, without the trial of a real site | 99.82 |

All 17 cases of `test_dirty_data.py` now come within 2 points of centralized training or need `target_range`. Two did not.

## Options, and wrong guesses

- **Wrap every model.** It is the least code, but every raw task would need an edit, and no earlier file would fit.
- **Accept a model only if it equals itself on rows standardised by hand.** That refuses a mask or a cube in `forward`,
  which layer scales handle well. The check now asks whether raw readings still reach a layer that trains.
- **Give an own loss standardised targets in a plain model too.** A threshold in kW would then be wrong in silence.
- **Balance an own loss for each target.** It would undo weights that the user meant. Refusing an uneven one costs
  `mse_loss` inside a function one line, which it did not need before.
- **Delete the clipping of far batches.** I did at first. One wild cell is too rare to refuse, and it is enough to ruin a
  loop with plain SGD, so those 46 lines stay. The first layers now trigger them.
- **Let a site train beside up to 3% of spikes that `plan` had not seen.** With 1% of them a lone site reached an R² of
  97.4, where a widened scale had given over 98. One limit of 0.3% now holds everywhere.
- **Refuse any column that is mostly out of range.** With a code in 80% of the rows, the printed line then led to the same
  refusal again. Under a clamp, a code now counts once.
- **Refuse a dead sensor under a clamp.** One that had died at all sites since last month then had no line to paste. A
  constant is now only clamped, to the range that the parent knew.
- **Print the targets' ranges apart from the features'.** One network for all signals then scored 96.6, and 99.5 once a
  signal had one range on both sides.
- **Ask only whether most of a column is clamped.** A cold spell that put 30% of one under the clamp cost 6.7 points of R²
  in silence. `plan` now refuses 3% and a site 10%, without counting spikes or the commonest value.
- **A soft clamp,** which pulls far values in by a logarithm, so that nobody need say whether they are real. With Adam it
  told two far faults apart (recalls of 93 to 100, for 31 to 67) and cost spikes nothing. With the default recipe one of
  the two kept a recall of 0 in seven settings of eight, so it was dropped.
- **Send the observer quantiles.** With 48 rows to hide behind, 400 rows give the 12% quantile, and a column that is mostly
  zero gets no range at all. The mean of the 48 outermost readings has neither fault.
- **Probe the model with the plan's scales.** Sites then refused their own model, and a made-up batch would lie a thousand
  spreads out, where all activations look alike. The probe runs without the scales and the clamp.

## What is left

The source shrank by less than the 2,250 lines that were hoped for. Folding, tracing and the hooks stay for plain models and
for stored runs, and the refusals that print ranges raised the ceiling of `tasks/checks` from 700 lines to 900.
A clamped spike is still a row with a wrong input: 1% of them cost a network of 16 units 2.8 points in mid-run and 1.1 at the end.
A unit that changes by less than the range allows is not noticed, and nor is a smaller unit in a column around 0.
