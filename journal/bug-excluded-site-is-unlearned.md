# The fleet sealed a loss after it had excluded its heaviest site

**Found by** an independent test of the merge under faults, at 3b4e7ea.

**How it showed.** Of six sites, the one with 82% of the rows lost its disk at 85% of the training, and was excluded. The fleet sealed 83.4 over an average of 89.1. Repeated at 166e450, it sealed 82.6.

**Cause.** Gossip had put that site's knowledge into the others' models, and the passes unlearned it. [The guard](bug-guard-trusts-the-judges-score.md) counted only the weight in the manifest, where that site has none.

**Fix.** A trainer notes each peer's rows, times the square of the share of training at which they last mixed, in its checkpoint's label. At the seal, sites report the notes on those that are excluded.
The largest counts as that site's weight in the guard, unless it was in the last passes. With the site dead from 86% of the training, the fleet kept its average of 90.5, and said why.

The square is reasoned and not tuned: a site that dies early has given little, and later steps wear that away. A site that never gossiped counts for nothing.

An excluded site that is there still shapes the passes, and its rows still count in the pooled scores. That is meant, since it keeps the passes from unlearning them. A site that was refused for its readings does neither.

**Tests.** `tests/simulator/test_excluded_weight.py` and `tests/trainer/test_peers_met.py`.

**Cost.** A small fleet that loses a site late in training keeps its average unless the gain is large, as if the site had died after the cutoff. Of six equal sites, one that dies halfway asks for 3.7 points.
A fleet of 600 that loses 5% stakes at most 0.25 point, which is let pass. Labels and assessments have one more field. Checkpoints of earlier releases have no notes, so only gossip since an upgrade counts.
