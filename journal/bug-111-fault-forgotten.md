# Bug 111: a fault that the parent knew was forgotten

**Found by** independent tests of monthly use and of own loops. Recall fell from 96 to 18 after one short spell of the fault, and to 0 with spikes or popped labels. `verify` passed, in the same words as when it was kept.

| Cause | Fix | Test |
| --- | --- | --- |
| A class had fallen if the parent expected more rows of it. A good parent expects just as many as there are | The parent [records](facts-in-the-parent.md) each class's share and rows. Without a record, any small class is kept | `test_a_few_rows_of_a_fault_that_the_parent_tells_apart_do_not_end_its_keeping` |
| A column that grew 8 times wider was taken for a new unit, and rescaled under unchanged weights | A classifier's site votes for the parent's scale while its readings still lie where the parent's did | `test_only_a_new_unit_changes_a_scale_under_the_parents_weights` |
| The loss's size was measured after a spike's gradient had been clipped, so keeping was 10,000 times too weak | It is measured on other batches | `test_spikes_whose_gradients_are_clipped_do_not_weaken_the_keeping` |
| Labels were read from the loop's own dict, at the step | The keeper remembers what the batch held | `test_a_loss_may_pop_its_labels` |
| One odd batch, or eight errors, ended keeping for good | It says so, and keeps trying. Only a parent with no record of classes can be taken for one of quantities | `test_keeping_goes_on_after_trouble_that_passes` |
| Made rows only set the candidate against the average | The scorecard gives what the shipped model finds of them, and under half fails `verify` | `test_a_gain_ships_only_if_the_candidate_has_kept_the_class` |

## Spikes

The third cause showed only once the second was mended. Each cell is one run at one site, with spikes of 250 to 800 spreads in the sensor that shows the absent fault.
It gives that fault's recall on sound rows, where the parent has 98, and the share of healthy rows with spikes among them that raise no alarm.

| Design | Spikes in 2% of rows | In 20% |
| --- | --- | --- |
| A new scale, as before | 0, 100 | 0, 100 |
| That, while the parent's copy keeps the old one | 42, 97.8 | 1, 99.9 |
| The old scale | 18, 100 | |
| That, with the loss's size measured rightly | 99, 97.8 | 63, 79.6 |
| **Shipped:** that, and a reading over 64 of the parent's spreads out has its batch clipped | As above | 99, 79.6 |

No design got both. So the model goes on raising its parent's alarms on spikes, which every score shows, where it had lost a fault, which none did.
The new scale lost the fault even where it still had 1% of the rows, against 91 with the old one. So the rule holds for every classifier with a parent.
Quantities get a new scale as before, since real rows judge all that they know.

**Costs.** A unit that changes by 8 to 64 times, and whose readings still overlap the old ones, is no longer noticed in a classifier. From a parent without a record, steps are slower whenever a class is small.
Spikes of 13 to 26 spreads in 3% of the rows, labelled healthy, still cost the fault 27 points.
