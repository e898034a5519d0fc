# One rule for absent sites

**The problem.** The seal guessed what an absent site could lose: from the means of 32 random features of its rows, from its own model's score, from the chance that no judge was like it, and from its region.
That took about 800 lines. Three open bugs were cases in which a guess was wrong and a model that had lost 5 to 16 points shipped with status 0, and a fourth threw true gains away.
No better guess exists, since two fleets that differ only in the absent site's rows send the same bytes.

**The decision.** The task states `may_miss`. The wait (`merge/align/holding.py`) and the verdict (`merge/seal/verdict.py`) both read the same two recorded facts from `merge/stakes.py`: weight, and rows of each class.
Beyond `may_miss`, or for a class of the absent sites' own, the gain must cover losing those rows and `verify` fails whichever model ships. [The manual](../docs/seal.md#absent-sites) has the rule.

| Unheard, of sites of equal weight | Points that shipped before, without means | Now | `verify` now |
| --- | --- | --- | --- |
| 1 of 4 | 33 | 33 | Fails |
| 1 of 6 | 16 | 20 | Fails |
| 1 of 16 | 1.5 | Any | Passes |
| 30 of 600 | Any | Any | Passes |
| 150 of 600 | 8 | 33 | Fails |

So the rule is stricter where much is missing, and takes the user's word where little is. A small fleet refuses more true gains than it did with the means, says so, and keeps the refused model.

**What was tried and dropped.**

| Option | Why it lost |
| --- | --- |
| Hold the last third of the passes for any contributor that has missed two visits | By reasoning: a fleet of 600 always has a dead site, so every run would spend all of its spare time before the last third, and have none for the weather or the seal. Holding at once, beyond `may_miss`, keeps a heavy site in as many passes as its twin |
| A class is unheard if the absent have over 95% of it, and only then | Two stories failed. With 98% away, the judges' 20 rows showed that the class was kept. With 84% away, they showed that it was lost. The judges' rows now decide where there are 16 |
| Only classes with 16 rows count | A site with 64 classes of 15 rows each got no wait. Small classes now count together |
| Count every site that declines to score as heard | A loop that crashed in the passes declines too. Only a site that was left out for wrong data is not counted. Without that, 5% of dead sites and 5% of bad sensors would fail the real job |
| Where only a loss judges, an absent site's loss triples, and nothing else | A third of the fleet gone then refused a model that had saved 99.9% of the loss. Saving nine tenths now covers any weight. `verify` still fails |
| Set the schedule back whenever the absent weight falls below `may_miss` | By reasoning: 5% dead and a changing share offline hover around a tenth. A return now counts if it is over a tenth of the weight by itself, or a quarter under churn. What that gains on real rows is not measured |
| Delete the weights of sites outside the average | An early leaver would count in full, and fail every small fleet that loses a site. Or a late one would not count, which is [an old bug](bug-excluded-site-is-unlearned.md) |
| Exact counts of classes in each record | Every site gets all records, and half a byte for each class is enough for thresholds of 70 and 95% |

**The parent.** The winner must beat the parent by the same test that a correction takes against the average. The sites had always scored it, so that costs no bytes: the seal has one flag, and every site already has the initial weights.
In `tests/learning/test_months.py`, the parent scores 95.7. The run shipped 94.4 with sketched passes and 95.3 with whole ones, and now ships the parent in both.
The burden of proof is on the new model, since a parent that had to win would lose every close month by chance. A class of which the winner finds half more always decides for the winner, as a new fault may have only two judging rows.

**Masked labels.** Four sites with 30% of their labels masked withheld 64 rows each. Three then had under 48 with a label, and could only vote, while the fourth's 52 rows could overrule them. The draw now allows for the mask, and the headline decides only if it speaks for half of the weight.

The scripts in `experiments/seal` that import the old verdict run at release 0.13.0.

## The wait in ordinary weather

A hold began whenever a tenth of the weight had missed two visits. With 15% offline that is nearly always, and nobody in particular is awaited. The share that the fleet file states as `offline` is now added to the tenth.
One run each of `python -m simulator churn --whole --sites 96 --cell-size 12 --parts 4 --spell 2h --dead 5% --told`, on seed 0:

| | Holds | Passes, of 184 planned | The passes end at | Sealed at |
| --- | --- | --- | --- | --- |
| Before | 25 | 192 | 64.3 h | 64.8 h |
| After | 0 | 195 | 60.8 h | 64.8 h |

Neither run left too much unheard. The second spent the saved hours in the seal, which is where a wait can change what `verify` says.
A larger `may_miss` does not shorten the holds. At first it did, so a user who allowed for a lost site also gave up the free wait for one that would return.

A sketched turn used to make three passes before it noticed a site that was already gone when it began. It now makes one, which mends healing seed 45000413.

## What is still open

- Passes do not begin again for sites that return during the seal, or for the last few visits. `verify` now fails both cases, but for late returns to sketched passes.
- Whole passes offer no earlier model, and nobody offers the projected average. Each needs a second correction to be written and spread. In six small runs the first would have gained at most 0.3 points, and `verify` fails a broken constraint.
- A quantiser's zero point is an integer, which no correction can move.
