# Bug 20: a site on a flapping link was never saved, and never got the model

**Found by** the independent audit: `flapping`, seed 6311, which is [finding 19](audit.md#aligning).

**How it showed.** On a budget of 3 models, with a tenth of all packets lost, the site contributed. Its five peers finished with their bytes spent, and it waited for good.

**Cause.** It was not traced. The peers presumably had nothing left with which to keep its copy or send it the model.

**Fix.** None was aimed at it, so no cost is recorded. Since then [the average comes first](merge-order.md), and each site holds back a latecomer's download.
At f0b5525 that seed passed in one run, on one core: all six sites finished, within 72% of their budgets. The scenario has changed with the merge, so that is no exact replay.

**Test.** `test_on_a_small_budget_a_site_whose_link_flaps_through_the_merge_is_saved_and_gets_the_model` tells the scenario as a story. It also passes at edf8ae2, so it guards the case and does not show the bug.
The simulator loses no packets. It loses messages, and each resets a connection.

**What remains.** With 2% of messages lost so, six runs of six finished. With 5% or 10%, none of nine did: the fleet spent its bytes, as in [bug 19](bug-19-and-26-running-dry.md). The case of 10% is expected to fail.
