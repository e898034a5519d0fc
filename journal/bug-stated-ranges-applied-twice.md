# A loop was refused if its model had stated ranges

**Found by** a developer, while writing a test for another bug. It was a regression among the unreleased changes.

**How it showed.** An own loop whose model was `skerry.Standardized(model, ranges)` was refused before its first step: "the readings are in raw units".

**Cause.** The checks try a new model with the scales of the loop's. A new wrapper holds its stated ranges in its buffers, so they were applied twice.

**Fix.** That model takes the wrapper's buffers from the loop's model too.

**Test.** `test_a_loop_trains_a_model_with_stated_ranges`.
