# Bug 31: own loops died at the cutoff on PyTorch 2.6

**Found by** running a loop on the lowest PyTorch that skerry declares, at edf8ae2.

**How it showed.** Every loop raised `'tuple' object has no attribute '_version'`.

**Cause.** skerry wrote weights past autograd with a private class, which takes other arguments in that release.

**Fix.** Weights are written through `.data`, and that class is not used. See [Open forward passes](own-loops.md#open-forward-passes). [The case](failing-cases.md) then scored 93.2 on 2.6.0.

**Cost.** A loop that steps before each forward pass can get one batch's gradient slightly stale.

**Test.** `test_a_loop_that_sums_losses_gossips_and_trains`. It shows this bug only where 2.6 is installed.
