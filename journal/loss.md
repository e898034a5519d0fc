# The default loss

**Decision:** cross-entropy that takes out how a site's mix of classes differs from the fleet's, except between classes
that meet at no site (`learning/statistics/class_prior.py`).

Figures are single runs of `experiments/workloads/trial.py` unless noted, with 16 sites and whole models exchanged for
free, so that bytes play no part.

## Which mix the model should expect

Adding the log of a site's class counts to its outputs trains a model for evenly mixed classes. That is right for
`turbine`, whose pooled rows are uneven only by chance, and wrong wherever all sites are mostly healthy. So sites average
their counts by gossip, and keep the part of the fleet's imbalance that chance does not explain.

In a small fleet the counts cannot always tell. `places` has countries of very different sizes, but with 16 sites that
looks like chance, so its model expects them evenly. That costs it about 8 points of plain accuracy.

| Imbalance kept | `tiny`, seeds 0, 1, 2 | Narrow `places`: accuracy, balanced |
| --- | --- | --- |
| **What chance does not explain** | **86.0, 79.1, 89.0** | 44.6, **41.9** |
| At least half | 85.8, 75.5, 87.9 | |
| All | 84.5, 71.2, 85.7 | **52.4**, 33.8 |

No rule on the counts serves both, and we kept the one that the reference workload needs. A task that knows better gives
its own `loss`.

## Classes that never meet

The adjustment all but removes a class that a site lacks from its loss. If no site holds both of two classes, nobody
learns to tell them apart. With Dirichlet mixes most pairs meet somewhere, so we had not noticed. On `places` a site sees
a few neighbouring countries, and most pairs never do. Pooled at one site, our own recipe scored 66 there, against 41 in
the fleet, which cleared the optimizer. We rebuilt the case from `tiny`, by dealing its rows sorted by label (pooled: 89.9).

| Share of the fleet's mix blended into the site's | Sorted | Dirichlet, seed 1 | Dirichlet, seed 0 (`experiments/learning`) |
| --- | --- | --- | --- |
| 0.5% (0.2% in the last column) | 75.2 | 79.0 | 87.8 |
| 5% | 83.4 | 80.1 | 86.5 |
| 30% | 86.9 | 78.9 | 83.8 |
| 300% | 85.6 | | |

So no constant serves. A blend costs accuracy where classes do meet, probably because between sites a model can tell
classes apart by whatever marks the site. Blending in an even mix is worse still (84.8 at 5%), since it pushes down
classes that are rare everywhere.

Nor does one number for the fleet serve: a site of `places` is about as mixed as one of `turbine`. What differs is which
*pairs* meet. So sites average a table of that, some 300 bytes for 12 classes, and blend only between strangers.

| | Sorted | Dirichlet, seeds 0 to 4 | Dirichlet, 96 sites, sketches | Narrow `places` |
| --- | --- | --- | --- | --- |
| No strangers | 75.2 | 86.7, 79.0, 89.0, 86.6, 88.0 | 86.7 | 38.9 |
| **Strangers meet under 2% as often as without skew** | **86.5** | 86.1, 79.5, 89.3, 86.7, 87.9 | 86.8 | 44.6 |
| Under 10% | | 85.6, 79.0, 89.0 | | |
| The bold row with ten times the blend | | | | 37.5 |

Past 64 classes the table is not worth its bytes, and all pairs count as strangers. That case is not measured on a fleet.

## A fleet of six

Our smallest reference fleet had been 16 sites, on one seed. With 6 sites on real nodes, three fresh seeds ended 1.7, 4.9 and
6.1 points short of centralized. We first suspected the bytes, since so small a fleet leaves 1.5 of its 5 models unspent.

| `experiments/learning/simulate.py`, 6 sites | Seed 106 | Seed 107 |
| --- | --- | --- |
| 1.6 models of gossip, as planned | 64.8 | 67.6 |
| 8 models | 65.4 | 68.3 |
| Whole models in every round | 65.7 | 69.9 |
| Centralized, without the adjustment | 63.7 | 58.7 |
| Centralized, with it | 70.2 | 73.1 |

So free gossip would close a fifth to two fifths of the gap. The adjustment is worth 6 to 14 points on these pooled rows,
which suggests that the rest lies in classes that the whole fleet rarely sees. That proved right, and [weight decay](optimizer.md#few-rows-more-steps-made-a-worse-model) is half of a cure.

## `places` is still far off

On real nodes (16 sites, seed 101) it ends at 33.5 and 37.8 on 5 and 30 models, against 73.9 centralized. That is *below*
the 35.5 and 40.6 from before the strangers, the core and the embeddings' decay. We did not find the whole cause.

| Full `places`, seed 101, 1,024 steps, the gossip of 5 models | Accuracy |
| --- | --- |
| The defaults | 38.7 |
| No strangers | 33.7 |
| No decay of the embeddings | 41.2 |
| No last stretch outside the core | 38.7 |

So the strangers help, the decay that suits `alarms` costs 2.5 points here, and twice the steps cost 5. In the real run,
the three sites that we looked at scored only 8 to 18 with their own models after the first third. The adjustment itself
may be the ceiling: centralized training with it reached only 50.9, and 55.4 balanced, against 73.9 and 66.9 without.
But no adjustment needs sites to stay far closer together than they do, as the row with ten times the blend suggests.

`places` showed the problem of strangers, and a narrow version of it was run under each option above. The constants were chosen on `tiny`.
