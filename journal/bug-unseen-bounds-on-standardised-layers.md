# A task's bound, or one that a loop reaches late, does not hold in raw units

**Found by** the work on [loops that bound a standardised layer](bug-loops-that-undo-the-fleet.md).

**How it shows.** A layer is clamped to 0.05, and its targets have a spread of about 420. Nothing is refused, and with the scales folded in its weights reach 21. With targets of unit size the test passes.

**Cause.** The clamp acts on the standardised weights. Bounds are looked for only in a loop's first 31 batches, and not inside an optimizer's step, where a task sets them.

**Still open.** A later look would stop trainers in mid-run, and one inside the step must tell a bound from an update. Neither was tried.

**Test.** `test_a_bound_on_a_standardised_layer_is_refused_or_holds_in_raw_units`, which is expected to fail.
