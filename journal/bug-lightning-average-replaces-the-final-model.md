# Lightning's weight averaging was saved in place of the final model

**Found by** an independent test of clients.

**How it showed.** With `EMAWeightAveraging`, `trainer.save_checkpoint` after `fit` wrote a model that scored 20.4 for 92.1. `final.safetensors` was right.

**Cause.** The callback copies the module before the site joins, and saves that copy as `state_dict`. It holds the site's own standardised weights, and never gets the final model. The callback also swaps it in for each validation.

**Fix.** `WeightAveraging` and its subclasses are refused before the run, as `StochasticWeightAveraging` is. Loading the final model into the copy would let the callback pass for working, although no average of its own ships.

**Test.** `test_so_is_one_that_saves_its_own_average_in_their_place`, which fails without the fix.

**Cost.** A program with that callback must drop it.
