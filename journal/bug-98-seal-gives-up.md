# The seal threw a gain away for absent sites

**Found by** the audit, and a design review.

**How it showed.** One site of eight that was frozen for the end of the run cost 5.6 points. The seal waited two grace periods, kept the average and dropped the correction. `verify` passed.

**Cause.** A short timer forced a final guess, and the loser was thrown away.

**Fix.**

- While missing sites could turn the verdict, the seal waits until the deadline, and names them. That holds for sites that are down, lack a trainer or lack the bytes. The earlier limits are now the least that it waits.
  It asks ever more seldom, an eighth of the time waited apart, so a wait of days takes about sixty rounds. An order or a neighbour's return ends a pause at once.
- A run that `finish` has ended early gets only those limits. Moving its deadline along with the cutoff was tried first: one hung trainer then held an ordered run for an hour.
- A refused last model is named in the seal. Sites keep it over restarts, and `fetch` writes it without a manifest.
- `verify` fails an average that is final for lack of scores or of a result. It passes one that the judges found no worse.

**Tests.** `tests/simulator/test_open_verdicts.py`, and `tests/ops/test_refused_model.py` on real nodes.

**Cost.** A small fleet with a dead site ends at its deadline and not before. A site that returns after hours may wait an eighth of that time to be asked, unless it is the proposer's neighbour.

## A site that stays away until the others have finished

Seven of the audit's scenarios keep sites away until there is a seal, and then ask for a gain of 5 to 10 points. On 0.9.0, `align-pauses` shipped 88.2 beside a twin of 93.2.
One chance, 4 over the number of judges, stood for every absent site. No sum of the judges can do better, so the site has to leave a fact behind before it goes.

| A fact that might decide it | |
| --- | --- |
| Its scores of earlier passes | They improve while its gradients are in the passes, whatever its rows are. In `cell-lost` it makes none. Not built |
| Its own model's score | It is as high for readings of its own. In use since 0.8.0, and too weak here |
| The last model that it shaped, as a third candidate | Measured below. It is safe, but has a quarter of the gain if the site leaves after a tenth of the passes |
| The ranges of its columns | They differ with its mix of classes, and do not show other labels. Not built |
| **The means of 32 random features, for each class** | They show both, and the distance between classes gives them a scale |

**Fix.** A site keeps a sample of the rows that it trains on, and records those means with its contribution (`formats/class_means.py`). `merge/seal/likeness.py` turns them into the share of its rows that no judge stands for.
Where nothing can be told, that is the old chance. A site that is far from every judge now counts in full in a large fleet too, where 30 absent of 600 had let any gain ship.

`python -m experiments.seal.absent` simulates fleets of 4 or 5 sites, of which one dies after a tenth of the passes. Regret is the points lost against the better of the average and the last model, as a mean and at worst:

| Rule | 12 fleets with an ordinary dead site | 46 with an odd one |
| --- | --- | --- |
| 0.9.0 | 5.9, 17.9 | 3.5, 16.4 |
| With the last model that it shaped | 4.4, 12.3 | 2.7, 13.1 |
| **With its means** | 0.6, 5.5 | 2.6, 15.6 |
| No guard | 0, 0 | 0.1, 2.9 |

The means turned ten refusals round, and all ten gained. But shipping lost in only two of these fleets, so they say little of safety: a design review's fleets, which were built for harm, lost up to 56 points without a guard.
What shows safety is the share at risk. It was 0.89 to 1 for other readings in half or all of the rows, and for other labels, against 0.11 to 0.92 for ordinary sites. So ordinary sites that differ much among themselves gain little. The factor of 2 in the rule is reasoned, not tuned.

A first rule allowed only for the chance in sampling. Sites of the zoo differ by small offsets, as real ones do, and 83% of an ordinary one's rows then counted as at risk. The judges' differences among themselves now count as chance too, which makes that 37%.

**Tests.** `tests/merge/test_likeness.py`, `tests/learning/test_class_means.py`, and `test_a_moderate_gain_ships_if_the_absent_site_was_like_the_others[True]`.

**Cost.** 38 bytes a class in each record, and at most a 400th of the smallest budget for all copies. Peers learn those means. A trainer copies each batch to the processor, and holds up to 8 MB of rows.

## What stays open

- **Sites without means keep the old bound:** several flags, rows of varying length or of over 4,096 values, raw readings without gossip, classes of under 48 rows, and sites outside the average. So do classes whose means are alike.
  Regressions [got means later](bug-regression-keeps-its-average.md). `test_a_moderate_gain_ships_if_the_absent_site_was_like_the_others[False]` and `test_two_cells_of_three_seal_a_moderate_gain_without_the_third` are expected to fail.
- **Equal means prove nothing.** The experiment's `hidden` site mirrors its rows at the mean of their class. Its share at risk was about an ordinary site's in every fleet, so the judges have the same evidence for both. None of those fleets lost by shipping.
- `seal-weight-away` has [another cause](bug-passes-without-much-of-the-weight.md).
