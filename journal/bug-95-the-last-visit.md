# Bug 95: the result's keepers, its writer's weights, and silent cells

**Found by** independent tests of the closing and of the passes, on real nodes.

## Deaths that the plan survives stalled the last visit

A member offered its copy only to its own seat in the first three other cells. With those dead, the fleet stood still and named no wait.

Now it goes through every site of every other cell, its counterparts first. A site with a failing disk refuses at once, and a writer with one hands on.
`status` names a visit, a roll call or a closing that is overdue.

Test: `test_any_live_site_of_another_cell_may_keep_the_result`.

## A writer used weights of pass 6, and claimed 68

With a part's holders gone, it took its own view and the holders' count of steps. The site that has been away has the most bytes, so it was first in line. The model scored 21 for 85.
An owner in the middle of the passes did the same, and a part's fourth holder could be as old.

A state now records its steps, and the sites whose gradients are in them. That record goes with each update of a view, and is saved beside it.
For a lost state, cells are asked back along the ring until a view of the last lap turns up. Failing that, a majority of cells must answer, and the newest counts.
A holder that is more than a lap behind is not asked.

So `passes`, `shaped_by` and the finishers come from the very weights, and no longer from the baton. The simulator demands them exactly again, after any fault.

Cost: two bitmaps of the fleet with each state and each update, which is 150 bytes at 600 sites, and one more small write in a visit. Views that the writer needs come out of the seal's bytes.

Test: `test_a_writer_that_was_away_goes_on_from_the_newest_views_and_claims_no_more`.

## A silent cell made every lap 30 times as long

Each lap offered it the baton three times, and each caller waited out a roll call.

The baton now lists dark cells. Such a cell gets half a visit, or a few round trips, to show a member that reaches its majority. A later answer counts in a later lap. That time counts towards the passes' end.

Skipping it for a growing number of laps was the first idea. At a tenth of the time, that is 470 visits in this run, so a cell that healed would never be asked again.

Test: `test_a_silent_cell_does_not_hold_up_every_lap`.

## A dark cell made a dead site a finisher (bug 97)

From half of the passes on, any cell that could afford under two visits made every visit a finishing one, and a dark cell affords none. A site that died at 53% then counted as present at the seal, and its class fell from 89 to 0.

That clause is deleted. A step that is not a finishing one also clears its state's finishers.

Test: `test_a_cell_that_is_dark_for_two_laps_makes_nobody_a_finisher`.
