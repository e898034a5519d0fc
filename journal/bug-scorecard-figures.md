# Figures of the scorecard that were false, or missing

**Found by** independent tests of signing off and of own loops.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A recall in `status` was 10 points from `fetch`'s | The seal weighted each set of rows by its site's size | The seal's sums carry plain counts too (dec62a02, like the next four) | `test_the_seal_and_fetch_set_the_same_figures_beside_the_parent` |
| "Worst classes" gave 95.5 for 56.3 | Only 64 flags had sums | Counts are small, so 1,024 have them. Beyond that, the line says what it is of | `test_the_worst_of_many_flags_is_named_or_the_line_says_that_it_may_not_be` |
| A model that raised no flag had a balanced accuracy of 95 | A flag that was never up counted as perfect | It is the mean of two means: over the flags' recalls, and over their rows that are down | `test_flags_that_are_never_up_do_not_raise_the_balanced_accuracy` |
| A PR-AUC lay outside its `bounds` | By reading: they allowed neither for a loop's repeated rows nor for ties. The tester's own case was not kept | They do | `test_the_bounds_of_a_pr_auc_hold_for_repeated_rows_and_for_ties` |
| `verify` failed a better model, since its parent called all rows healthy | Only recall was compared | Such a class may lose as much recall as it loses false alarms | `test_only_a_parent_that_tells_healthy_rows_apart_sets_the_bar_for_their_recall` |
| A useless model passed if the loop's batches were dataclasses or dicts | No tensor was known to be the targets | They are the one that the loop's loss compares with the outputs (a12ad43f) | `test_a_loop_whose_batches_name_their_parts_gives_guesses_to_set_beside_a_constant` |
| With a `ConcatDataset` of turbines, 82 was reported for a true 64 | It hid their times, so those that judged trained at other turbines | Its parts' times and groups are joined (91109fdc) | `test_and_for_turbines_that_are_read_apart_and_joined` |

**Costs.** The counts take about 15 bytes a class in each set of sums. A class's line no longer leans towards large sites, though the headline does.
Where accuracy is the headline, a model that trails an all-healthy parent by 2 points of it still fails. A task whose own rows are dicts is still judged by its loss alone.

## Trained rows that seemed to judge

A script found that 298 of 457 rows which were scored without a gradient had trained, with or without its trigger. It counted the check of a site's fit, which reads training rows on purpose.
With those calls left out, it finds 1 of 160, as it did before that check existed. Nothing was changed.
