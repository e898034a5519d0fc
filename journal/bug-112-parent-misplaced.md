# Bug 112: a new sensor or target spoiled the parent

**Found by** an independent test of monthly use. With a new sensor in a flattened window, a parent of 100 was scored 4, and a model that had lost a fault passed beside it.
With a new target the parent was scored -7,427, and a model that was 12 points worse on the old target passed.

**Causes.** Old columns were copied to the front of a layer, though a flattened window has the new sensor after every step. And the "parent" that sites scored was the run's initial weights, whatever had started anew in them.

**Fix.** `plan` [places the weights by recorded facts](facts-in-the-parent.md), and checks the result. There are three outcomes: the model is its parent, it is refused by name, or it is not compared.
The parent is compared only on the targets or flags that it has. A new class's row starts as the mean of the old ones, so that it wins no row from them.

An independent test of this fix found two faults in it. The plan's probe was taken before the weights had their places, so sites could refuse a run with a new sensor or class.
And the fingerprint drew a model's random masks anew, so an unchanged model was not compared. The probe is now of the model that sites build, and masks come from the run's own weights.

**Tests:** `tests/tasks/test_lineage.py` and `tests/validation/test_new_outputs.py`.

**Costs.** `plan` builds the model once more. A wider LSTM or LayerNorm, which used to load scrambled, is refused. In a month with a new target, single sites are not compared with the parent.
