# A site whose faults show in another sensor passed for like the judges

**Found by** a developer's attempt to break [the rule on class means](bug-98-seal-gives-up.md), in the learning simulator.

**How it showed.** In `experiments/seal/bearings.py` all sensors follow the load, and a fault makes one of them read a fifth of a spread higher. At the largest of four sites that is another sensor, and it dies early in the passes.
On two seeds the seal shipped models that were 10.0 and 8.3 points below their averages. Without means it refuses both. With twice the steps it refused losses of 16 and 19 points only because the judges gained little.

**Cause.** The means measured plain distance. The load sets the classes far apart, so the sign that the model really goes by hardly moved them: 8% and 13% of the site's rows counted as at risk.

**Fix.** Before it takes the features, a site stretches each direction in which its classes are narrow, to half of its usual column's spread. Sites with like rows stretch alike, so nothing more is sent.
Whitening in full would hide another unit, so wide directions stay. So do those that so few rows could have made narrow by chance.

The share at risk, as the least, the median and the most of five fleets of six:

| The absent site | Before | Stretched to a quarter | To half |
| --- | --- | --- | --- |
| `bearings`, another sensor | 0.06, 0.07, 0.11 | 0.40, 0.41, 0.45 | 0.50, 0.50, 0.53 |
| The same, with a quarter of the sign | 0, 0, 0.03 | 0.40, 0.42, 0.45 | 0.50, 0.50, 0.53 |
| `sensors`, other wiring, a regression | 0.08, 0.88, 1 | 1 | 1 |
| The same, with classes | 0.14, 0.62, 0.84 | 1 | 1 |
| Ordinary, in `bearings` | 0, 0, 0.07 | 0, 0, 0.07 | 0, 0.01, 0.06 |
| Ordinary, in that regression | 0.04, 0.07, 0.62 | 0.04, 0.07, 0.63 | 0.04, 0.10, 0.63 |
| Ordinary, in the audit's task | 0.15, 0.17, 0.33 | The same | The same |
| Ordinary, in the zoo's `mix` | 0.24, 0.42, 0.49 | The same | 0.24, 0.44, 0.51 |

Half is right for `bearings`: the site's faults are lost, and its healthy rows are not.

**Test.** `test_a_fault_that_shows_in_another_small_difference_between_sensors_is_not_the_judges`.

**Cost.** One eigendecomposition at each checkpoint. Where sites differ by small calibrations, their means now say less, so the seal refuses more. Means that 0.10.0 recorded can look unlike newer ones, with the same effect.

**What remains.** Nothing is stretched with fewer than twice as many rows as columns, so never with over 724 columns. Rows that differ only in their shape around equal means still pass for alike.
