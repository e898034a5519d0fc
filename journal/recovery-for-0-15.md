# Seeds on the way to 0.15.0

## Fresh seeds

| Code | First seeds | Seeds | Broke a checker |
| --- | --- | --- | --- |
| f1469f82 | 71 and 72 million | 20 | `--seed 71000003 --admit --whole --steer` |
| The same, with the fix below | 73 and 75 million | 152 | None |
| The same, with the fix below | 74 million | 55 | None |

Most had `--steer`, `--admit` or `--whole`. Only three had `--churn`. Two more seeds, one of them with `--churn`, were stopped unfinished, and are not counted.
The last 55 had a changed setting, which no option gives: four cells in shifts of two, with one member of each away for up to four fifths of the passes' time, beside orders and the usual faults.

## A receiver stayed paused for good

`--admit --whole --steer` seed 71000003 found it. An associate's whole cell died. It then greeted a site of another cell, and so heard of a pause.
Only its three hosts passed new orders on to it, and a paused site asks nobody. So it never heard of the end, and never got the model. The loss of those three alone did the same.

Every neighbour of an associate now tells it of an order to resume. Other orders still go through its hosts, since a site that is not paused gets them with its next greeting.
Having the paused site ask would have broken the promise that a pause sends nothing. The test is `test_a_receiver_hears_that_a_pause_is_over_though_its_hosts_have_died`.

## The five old seeds

All five still fail on f1469f82, and none was mended. Their stories are in `tests/simulator/test_known_issues.py`.

| Seed | Cause | Story |
| --- | --- | --- |
| `62000173 --healing` | Seven of 15 sites, with half of the weight or more, have no power when `finish --quick` comes. The seal gives up on their scores after 190 s, and ships none of 50 passes | `test_a_quick_finish_keeps_its_passes_while_most_of_the_weight_has_no_power` |
| `45002822 --healing` | Four of the working cell's five disks are full when that order comes. The cell has no quorum, and is skipped after 30 s with its turn's passes. 20 of 24 ship | `test_a_quick_finish_keeps_its_passes_while_the_working_cell_has_full_disks` |
| `31003285 --small --finish` | That order ends the first turn. Half a second after its hand-over, the only cell that has the six passes dies for good. The seal waits 31 minutes for it | None of its own. As in `test_passes_outlast_the_loss_of_every_copy_of_their_result`, nothing makes the result again |
| `44002641 --small` | A site and a copy with an old disk run at once. Each takes the other's mark for bytes that it has forgotten, and adds an allowance. The count rises from 2.3 to 3.9 MB of 4, while they send under 0.3 | `test_a_site_on_a_small_budget_gets_the_model_though_a_copy_of_it_ran_in_the_merge` |
| `33000257 --small` | A finished site loses its disk five times in a minute. Each life sends at most 64 kB, and most are charged about 300, with the allowance for calls that no mark covers | `test_a_finished_site_that_loses_its_disk_twenty_times_gets_the_model_again` |

Earlier entries took 31003285 for a power cut. Its cell never returns, so no longer wait would help.

The story of the full disks ends worse than its seed: none of 13 passes ship, though the disks are full for only 160 s. A site that cannot count its bytes falls silent, so the seal takes it for down, and not for a running site that needs mending.

The first two were mended later, at the price of a promise: `--quick` used not to wait for sites that are down. But a site with a full disk looks just like one, and whoever closes the passes does not yet know what the seal will lack.
So such an order now gets the seal's long wait, though only while the passes would otherwise be dropped. A dark cell also keeps its grace of up to three minutes, in which it can hand on its turn. `--give-up` ends both.
A smaller allowance would mend the last two, but the cap rests on it.
