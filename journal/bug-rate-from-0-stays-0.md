# A rate that was set to 0 by hand never rose again

**Found by** an independent test of clients.

**How it showed.** A loop warmed up with `group["lr"] = peak * step / 50`, beside a `CosineAnnealingLR`. From step 51 on the rate was 0. The run shipped 21.4 for 87.0, and `verify` passed it. A group that is frozen with a rate of 0 and thawed later stayed frozen too.

**Cause.** A loop's scheduler steps are undone after each batch, and a change by hand was carried over as a factor on the saved rate. No factor leads from 0.

**Fix.** Where the saved rate is 0 and the loop has left more than its steps explain, the steps are taken once more from that rate. The two results give the rate that the loop had set. A scheduler that ignores the last rate overrules the hand, as in plain PyTorch.

**Test.** `test_a_rate_that_is_set_by_hand_rises_from_0` compares each step with plain PyTorch. 16 of its 20 cases fail without the fix, and the other four are a `LambdaLR`'s.

**Cost.** One more scheduler step for each such group, in that batch.

**Left.** `warm_up.step() if run.steps < 500 else cosine.step()` counts batches, and the warm-up moves once an update. Where an update has several batches, it stops short of its peak. Nothing tells that loop from one that means to stop a scheduler, so no catching up was built. `test_a_warm_up_that_is_stepped_for_so_many_batches_reaches_its_peak` shows it.
