# A poor site's class was unlearned

**Found by** an independent test of the core, on real nodes and with no fault.

**How it showed.** Six sites had a class each. With 5 models for all, the fleet scored 94.0. With 15 for all but one it scored 84.2, and that site's class had a recall of 31.

**Causes.** In sketched passes it added to every pass until its bytes were gone, and the rest unlearned its class.
In whole passes it skipped visits by chance, and saved for as many as the richest could pay for, although far fewer would be made.

**Fix.** In sketched passes a site that is short of bytes counts as slow: it relays nothing and adds to one pass in eight, until it can pay for all the rest. The same fleet then scored 94.3, with a recall of 95.
In whole passes a site with a smaller budget sends a shorter gradient, down to 15%, and skips visits only below that. Eight real nodes then gave the same scores with a poor site as without.

| One of 8 simulated sites, in whole passes | Accuracy |
| --- | --- |
| In full | 97.1 |
| In a third of its visits, by chance | 87.0 |
| In every third | 90.8 |
| The same, counting threefold | 90.5 |
| A third of the gradient, in all (chosen) | 96.0 |
| A tenth | 93.0 |

Pacing its bytes by the progress changed nothing, since it already reached the last lap.

**Tests.** `tests/simulator/test_poor_sites.py`.

**Cost.** The others relay for it in sketched passes: 4% more of their bytes among six.

**What remains.** In whole passes a site that only faults have made poor still skips visits. The limit of a quarter on a turn's poor members was [lifted later](bug-savers-share-the-slow-links-limit.md).
