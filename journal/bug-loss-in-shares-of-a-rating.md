# A loss in shares of rated power was refused, and the remedy shipped a weak model

**Found by** an independent test of the clients, at 105ad6b.

**How it showed.** `mse_loss(model(x) / s, y / s)` was refused. With the advised `Standardized(..., targets=2)` the loss divided standardised targets again,
and the power's R² was 88, with status 0. A mask on both sides, as in `mse_loss(model(x) * on, y * on)`, went the same way.

**Cause.** The search for a last layer's targets stopped at any product, so that layer stayed in raw units.

**Fix.** Outside the model it follows a factor that all rows share, and a mask of zeros and ones. A loss with such a factor has allowed for its units, so its gradient is left alone.
On one site both losses now score 99.5 or more with no remedy. Where `targets` is still advised beside an own loss, the message says that the loss must hold no constant in their units.

**Test.** `test_a_loss_that_divides_or_masks_its_outputs_and_targets_alike_needs_no_remedy`.

**Cost.** One more tensor follows the outputs in the first steps. A task that has already taken the remedy keeps its loss as it is, and should drop `targets`.
