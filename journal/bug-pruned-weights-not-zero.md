# Pruned weights did not ship as exact zeros

**Found by** an independent test of the passes.

**Cause.** The average rounds each weight's change from its start, so a pruned one ends beside 0. A correction adds multiples of another spacing, which cannot reach 0 either.

**Fix.** A negative spacing in a correction means that a value within half of it from 0 is 0. The writer uses one for each tensor in which it has set a value to 0.
Running `project` on the final file was not built: daemons and `verify` run none of the user's code.

On five real nodes, none of the pruned weights was 0 in the average, and all were in the final file.

**Test.** `test_pruned_weights_ship_as_zeros_although_the_average_has_rounded_them`.

**Cost.** No bytes. In such a tensor, other values that near 0 become 0 too. Earlier releases wrote no negative spacing, and misread one.

**What stays.** Without a correction, zeros are exact only if the initial weights have them. Folding scales into a bias, or into a first layer without one, can move a zero.
