# `fetch --wait` waited for scores while the sites that had the model left

**Found by** an independent test of the merge under faults, at 3b4e7ea.

**How it showed.** One site of four was restarted at the seal, and its link kept failing. Three had the final model at 81 s. `fetch --wait` had pulled none of it when they left,
at 113 to 125 s. The last site served half of the correction, and `fetch` exited with 1.

**Cause.** Before any download, it asked five more times for the score of each site that had none yet. Each time it also waited for those sites to time out.

**Fix.** It downloads once over half of the sites that answer have the final model. It waits for the scores afterwards.

**Test.** `tests/ops/test_fetch_order.py`.

**Cost.** The download may be shared among only half of the sites.

**Not changed.** A site that finishes late may find its cell gone when it wants to prepay a whole download. Alone, it then serves only a part.
