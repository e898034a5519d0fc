# Two ways in which an order still lost the passes, or the run

**Found by** an independent test of the fix of [bug 94](bug-94-aligning-ends-without-a-result.md), and by the simulator.

**No trainer ever returns.** The fleet waited for ever, even after `finish --quick`. Only a trainer can turn the passes into a correction, since that takes the model's constraints, and only a trainer can score one.
So a daemon that wrote it would gain nothing that could ship. A timer would be bug 94 again, since a trainer may be back ten hours after the order.
`finish --give-up` is the operator's word that none will. It is refused until a quick order stands. Each site then goes to the seal with the last model that was handed on, if any, and `verify` fails a result that nobody judged.

**The first sketched turn's cell is dark at an order.** The others ended aligning with no passes, since none had been handed on. Waiting for that cell would break the promise that `--quick` waits for no site that is down.
Passes can be made again, so the next cell now takes one whole turn, and the fleet seals that. That costs a turn's time.

**Tests.** `test_an_order_to_give_up_ends_a_run_whose_trainers_are_gone_for_good` and `test_an_order_keeps_the_first_turn_of_a_cell_that_is_cut_off`.
