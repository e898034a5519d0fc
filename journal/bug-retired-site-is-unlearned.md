# The next run unlearns what only a retired site knew

**Found by** an independent test of the merge, on real nodes.

**How it showed.** One site of five alone had two of six classes, and its row was deleted. The other four started from the last model. On rows of all six classes their average scored 70.4, and the final model 57.8.
On their own withheld rows it gained 0.3 points.

**Cause.** The seal guards the sites of the plan. A retired one is not among them.

**Fix.** If the model has a class or flag that no site in the average has rows of, the retired sites count with their share of the parent. They are not listed in the new manifest, so that holds for one run.
Guarding every retired site would cost a small fleet its gain after each retirement, though the final model is for the fleet that remains. If half of the parent's weight has left, the parent is taken for another fleet's, or no small fleet could tune a large one's model.

**Cost.** An output that no site ever had rows for looks the same, unless [the parent lists it](bug-retiring-with-a-spare-output.md).

**What remains.** What a retired site knew other than a class of its own is not guarded, nor is anything from the second run on.
`test_the_next_run_guards_a_retired_site_that_had_no_class_of_its_own` is expected to fail.

**Test.** `test_the_next_run_guards_what_a_retired_site_has_put_into_its_parent`.
