# Bug 8: standardising guessed wrongly for some models

**Found by** trying models in raw units as a new user would, at edf8ae2.

**How it showed.** With status 0, a model of two summed heads had an R² of -142, and a run from a parent that had been saved again -370,854. A sensor that was new that month cost over 25 points.

**Cause.** The first and last layers were scaled by rules about a model's shape, and nothing checked the result. A parent without a manifest had no scales, and a column kept last month's.

**Fix.** A site compares the model with itself on rows that are standardised by hand. It then scales it, leaves it alone, or refuses it and names `skerry.Standardized`.
A parent's missing scales are measured where the plan is made. See [Raw units](raw-units.md#prove-it-or-ask).

**Cost.** 0.2 s where one gradient settles it, and 2 to 20 s for a trial. Some models that used to run are refused until they are wrapped.

**Tests.** `test_a_network_that_all_signals_share_is_left_on_raw_readings`, `test_a_model_that_would_train_badly_is_refused_with_a_remedy` and `test_a_child_starts_as_its_parent_and_learns_what_is_new`.

**Not recorded.** [The cases](failing-cases.md) have no later run on real nodes of the new sensor, the masked target, the transposed output or the weight-normed first layer.
