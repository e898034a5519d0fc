# The target in the largest unit alone steered and judged aligning

**Found by** an independent test of aligning on real nodes.

**How it showed.** With power in kW beside three targets of spread 1, the fleet sealed no correction, at an R² of 83.2. With the power in MW it sealed one, at 89.2.

**Cause.** Only a loss's gradient was put into each target's spreads. Its value, which picks the best pass, and the seal's squared errors stayed raw.

**Fix.** Where spreads differ by over a factor of two, the outputs are followed to the loss in aligning as they are in the first steps, and a plain
error gives its value in spreads while its gradient stays as it was. If the score is R², the seal's evidence is that loss. The case now gives 89.3, and 89.2 in a loop with its own squared error.

**Not covered.** A compiled model, and a loss written by hand that also subtracts something else from the outputs, keep raw values. So does the comparison with a parent.

**Test.** `tests/tasks/test_spreads.py`.

**Cost.** For such models the losses in the summary are in spreads, and each batch of aligning does a few more small operations.
