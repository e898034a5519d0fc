# The printed `Standardized` line ruined ordinary models

**Found by** independent tests that pasted the line which `plan` prints.

**How it showed.** A model that ends in a softplus scored 40 for 98. One that standardises its own readings scored 62 for 84.
A Poisson loss got negative counts. A variance shipped 1,400 times too small. A second input lost its scales, and a contract's
`split` was ignored. `verify` passed in all of them.

**Cause.** The wrapper was printed for every problem, mostly where one error code needed a clamp. It changes what the model
inside meets and must write. A task's loss was also given that inner model with standardised rows, so it was another loss,
and trained another function than the one that shipped.

**Fix.**

- A loss gets the wrapper and raw rows. The check for constants in raw units is deleted, since they are now right.
- The printed line is `skerry.clamped`, which changes nothing but far values. Where no rows can be read, its ranges are run
  through the model to give the layers their scales.
- The wrapper is printed only for a layer that cannot be scaled, or for targets that no layer writes, and only with the side that
  needs it. An output that is never negative gets a range around 0, which does not shift it.
- A wrapped model is checked like any other. It is refused if raw values still reach a layer, or if its range shifts such an output.
- Both take keyword inputs, which was the first part of bug 161.

**Cost.** A loss that was written for standardised rows now gets raw ones. One that calls parts of the inner model is refused,
and told how to reach them. A stopped run of an earlier release keeps the old form, which is why `as_planned` stays.
The checks of outputs that are out of reach are a new file, and raise the ceilings of `tasks` and `tasks/checks`.

**What is left.** A model that needs the wrapper, and whose `forward` also counts on raw units in a way that gives neither large
values nor NaN, is not noticed. A mask of zeros is an example. For a model that returns a distribution, the printed line must move a
layer's own outputs. If a softplus follows, the scale may then fall to 0, and torch raises. A variance whose softplus is in
the loss has the same weakness, and scored 83 for 98 in kW.

**Test.** `tests/tasks/test_exact_scaling.py` pastes each line and scores the shipped model.
