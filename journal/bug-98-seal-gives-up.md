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

## Still open: a site that stays away until the others have finished

`align-pauses`, `align-kills`, `align-latecomer`, `align-trainers`, `turn-cut-off`, `handover-lost` and `cell-lost` keep their sites away until there is a seal, and then ask for the gain of about 7 points.
Take two fleets that differ only in the absent site's rows. In one it is like the others. In the other it has readings of its own, which the average serves and the passes unlearn.
The judges' sums, the site's classes and its own model's score are the same in both. Shipping gains 7 points in the first, and loses in the second.

| A fact that might decide it | Why it was not built |
| --- | --- |
| The absent site's scores of earlier passes | They fall while its gradients are in the passes, in both fleets. In `cell-lost` it made none |
| The last model that it shaped, as a third candidate | It is safe, but these scenarios strike in the first few passes, so it would hardly beat the average |

Neither was measured. The review's rule, that an absent site stakes the average's score, asks for nearly as much here, since that score is 86.
`test_a_moderate_gain_ships_if_the_absent_site_was_like_the_others` is expected to fail. `seal-weight-away` has [another cause](bug-passes-without-much-of-the-weight.md).
