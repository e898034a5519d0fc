# Passes that went on without a site unlearned its classes

**Found by** the tests of [holding the passes](holding-the-passes.md). It is mended in part.

**How it showed.** Two sites of eight, with classes of their own, left halfway through the whole passes and stayed away for longer than the wait. The model scored 75 to 78 for 98.

**Cause.** The rows that were left taught that those classes do not occur. A few dozen passes were enough.

**Fix.** Each contribution records its mix of classes, so every site can work out what share of a class is left without the absent. Where that is under 30%, its logarithm is added to the class's output in the loss, with a floor of 0.001.
The loss then has the same best model as with all rows. Only the gradient changes, so steering still compares like with like. Nothing more is sent, and nothing changes while nobody with such a class is away.

One simulated run each, by the progress at which the sites leave and return:

| Passes and task | Leave | Return | Before | After |
| --- | --- | --- | --- | --- |
| Whole, two classes at each of 8 sites; the twin has 97.9 | 50% | 95% | 77.7 | 96.1 |
| | 50% | Never | 75.0 | 91.3 |
| The same, by balanced accuracy | 50% | Never | 74.6 | 91.5 |
| | 10% | 95% | 75.0 | 78.8 |
| | 10% | Never | 75.1 | 75.7 |
| The same, with classes that overlap much | 50% | Never | 41.3 | 45.8 |
| | 10% | Never | 41.3 | 42.2 |
| | 10% | 60% | 48.4 | 48.2 |
| Sketched, `clusters` at 5 sites, two seeds; the twin has 85 | 50% | 90% | 77.5, 79.0 | 82.8, 81.5 |
| | 50% | Never | 69.2, 70.2 | 79.6, 79.8 |
| | 50% | 70% | 85.2, 85.3 | 85.0, 85.0 |
| | 10% | 90% | 69.2, 70.2 | 77.8, 75.2 |
| | 10% | Never | 69.2, 70.2 | 69.2, 70.8 |
| | 10% | 70% | 84.5, 83.8 | **83.3, 83.2** |
| Sketched, on 4 real nodes that share no class; the twin has 96.5 | 40% | In the seal | 72.4 | **73.1** |

On 8 real nodes with whole passes, one site was stopped from 40% until the seal. Its classes ended at 52, where 0.11.0 left 13, and the model at 72.2 for 68.6.

A floor of 0.03 kept less (84.8 for 91.3), and floors of 0.0001 and below no more (92.0). `experiments/whole/absent_classes.py` repeats these.

**Tests.** `tests/passes/sketched/test_absent_classes.py`, `test_classes_that_were_learned_last_until_their_sites_return_for_the_last_passes`, `test_sketched_passes_keep_most_of_what_two_sites_of_five_taught_before_they_left`
and `test_trainers_are_told_which_classes_the_passes_go_on_without`.

**Cost.** In sketched passes, sites that left early and were back with a third to go ended up to 1.2 points lower.

**What remains.**

- What the passes had not learned when a site left cannot be kept. That has [no fix but a wait without end](bug-late-return-meets-no-rate.md).
- The shift stops the push on a class's output, but not the drift of the layers under it. In sketched passes, a class of which no row at all was left was lost as before, in the simulator too, and with a floor of 1e-7.
- Loops and a task's own loss get no shift. With label smoothing it would raise the absent classes above all others, and nothing records what a loss does.
- In sketched passes, a turn knows only of its own absent members and of dark cells.
