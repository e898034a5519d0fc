# The next run unlearns what only a retired site knew

**Found by** an independent test of the merge, on real nodes.

**How it showed.** One site of five alone had two of six classes, and its row was deleted. The other four started from the last model. On rows of all six classes their average scored 70.4, and the final model 57.8.
On their own withheld rows it gained 0.3 points.

**Cause.** The seal guards the sites of the plan. A retired one is not among them.

**Left open,** with `test_the_next_run_guards_what_a_retired_site_has_put_into_its_parent` expected to fail. The final model is for the fleet's data, and a centralized baseline on that would lack those classes too.
Guarding retired sites would cost a small fleet its gain in the run after each retirement. A site that is left on the roster is guarded.
