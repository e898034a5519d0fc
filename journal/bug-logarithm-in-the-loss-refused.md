# A loss that takes the logarithm of its targets was refused, with a harmful remedy

**Found by** an independent test of the clients, at ea43cdd.

**How it showed.** `(model(x) - y.log1p())²` was refused for learning nothing from raw units. With the advised `Standardized(..., targets=1)`, its loss was 2,880 in place of 0.003, with status 0.

**Cause.** The check at the start compared the outputs with the raw targets, at which this loss does not aim. And its measure took the logarithm of standardised targets.

**Fix.** Where a loss does not aim at the targets, the check leaves them raw, judges by that loss, and advises no `targets`.

**Test.** `test_a_loss_that_takes_the_logarithm_of_its_targets_is_not_refused_or_told_to_standardise_them`.

**Cost.** Four more forward passes at the start.
