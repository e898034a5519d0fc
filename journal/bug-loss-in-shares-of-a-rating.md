# A loss in shares of rated power is refused, and the remedy shipped a weak model

**Found by** an independent test of the clients, at 105ad6b.

**How it showed.** `mse_loss(model(x) / s, y / s)` was refused. With the advised `Standardized(..., targets=2)` the loss divided standardised targets again,
and the power's R² was 88, with status 0. A mask on both sides, as in `mse_loss(model(x) * on, y * on)`, went the same way.

**Cause.** The search for a last layer's targets stops at any product, so that layer stays in raw units.

**Still open.** Such a loss is refused. The refusal now begins its remedy with the missing step: take the constants in the targets' units out of the loss (`test_the_remedy_begins_with_what_an_own_loss_must_change`).
Nothing checks that this was done, so a task that wraps its model and keeps the constants still gets the weak model.
The strict xfail is `test_a_loss_that_divides_or_masks_its_outputs_and_targets_alike_needs_no_remedy`.

**Tried and undone.** In ac1ec74 the search followed a factor that all rows share, and a mask of zeros and ones. On one site both losses scored 99.5 or more with no remedy.
An independent test of task data then showed two sound tasks that it broke:

- In `logits / T - (1 - allowed) * 1e9` the mask was taken for a target. The log loss went from 0.16 at 105ad6b to 11,900, with status 0 (`test_a_mask_that_is_subtracted_from_tempered_logits_is_no_target`).
- `mse_loss(out * W, y * W)` with W = (1, 0.5) diverged under SGD and was refused, since any factor was taken to allow for the units. It had scored R² 99.98.

A subtraction after a product does not show that it is an error, nor a factor that it is a unit. Telling them apart would take two more guesses.

**Now refused in each form** (4a13253, 378e2f8), which replaces "Still open". A trial on the CPU gives the loss raw and standardised targets. If it reads other targets, or all but ignores a column, `Standardized(targets=)` is refused.
The same trial stops such a loss from spoiling the yardstick: with `y > 45`, standardised rows scored 5 against 0 for raw ones, which was one chance result from passing. They now score over 90, by a plain squared error.
