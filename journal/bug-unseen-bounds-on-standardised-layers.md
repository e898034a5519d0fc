# A task's bound, or one that a loop reaches late, does not hold in raw units

**Found by** the work on [loops that bound a standardised layer](bug-loops-that-undo-the-fleet.md).

**How it shows.** A layer is clamped to 0.05, and its targets have a spread of about 420. Nothing is refused, and with the scales folded in its weights reach 21. With targets of unit size the test passes.

**Cause.** The clamp acts on the standardised weights. Bounds are looked for only in a loop's first 31 batches, and not inside an optimizer's step, where a task sets them.

An independent test of the clients then found the same for a loop whose clamp is in its optimizer's step: 0.1 became 1.24.

**Fix.** A later look would stop trainers in mid-run, and would never see a bound that only the raw weights reach. Blowing up the real weights for one batch would spoil
whatever else the loop does with them, such as a moving average. So in the first 31 batches, from a step to the end of its batch, each simple operation on a standardised weight
is repeated on a shadow of ±1e9. An update, a decay or noise leaves it huge. A bound brings it under 10,000, and is refused by name, as a loop's was.

**Tests.** `tests/trainer/test_unseen_bounds.py`.

**Cost.** Those batches are slower where readings are raw and the optimizer is the user's. A clamp under 10,000 on such a layer is now refused even if it is never reached.

**Still open.** A bound whose code does not run in that stretch, and that no weight reaches in 31 batches: one behind `if norm > limit`, or before the step.
The test's case `by_a_loop_that_looks_first` is expected to fail.

**A try that failed.** Refusing a loop in which a test on the shadow comes out otherwise than on the weight caught that case. It also refused all three sound habits that were tried:
`assert weight.abs().max() < 100`, a warning about a large norm, and Python's `max` of a floor and the weights' size. Only running the branch could tell those apart, and that would change the real weights.
