# One verdict for the seal, and a scorecard of what it could not see

**Decision:** `merge/seal/verdict.py` decides, as one pure function of the pooled sums and of what is known of each site (d77aca1). The learning simulator calls it.
It supersedes `Withheld.improves`, `Withheld.covers`, `Proposer._covers` and the rules in `formats/class_shares.py`.

## The problems

- Four sites with two classes each, one of them slow: the seal did not wait for it, the others saw no gain, and 65.3 shipped where 86.1 was right. It waited only while the correction looked good.
- A model that never found a 0.1% fault was "100.0%". Above 170 sites no site had a score. With `metric = "pr_auc"` the report gave accuracy.
- The rules for absent sites lay in five files, and the learning simulator skipped them.
- A site sent sums of as little as one row.

## Absent sites

| Option | Why not, or why |
| --- | --- |
| A worst case: the gain must cover the absent weight | It asks 5 points with 5% dead, where `turbine` gains 1 to 2 |
| The same less a declared 5% | Worked out, not built. It asks 19 points with a fifth of 600 sites away at random, 27 after one early death among four, which threw away 9.7 points once, and nothing where 5% alone have a class |
| Only the judges' recalls, with no shares of classes | Worked out, not built. A spare output then looks like a dead site's class, so labels that start at 1 cost the flagship its gain |
| **Two bounds, for readings and for classes** | Keeps the verdict of every story in the simulator about contributors and excluded sites |

So the facts stay: each site's rough shares of classes, and how late it gossiped. Three rules on classes became one sum, in which gains and losses on the absent sites' classes offset each other.
Clipping each class at zero had turned the noise of 100 classes into a risk.

A class of few judging rows is doubted by one lost row, as far as the absent hold more of it. With that excess taken plainly, an early leaver among four sites and 100 classes let a gain of 5 points ship on 7 of 10 seeds. Squared, it was 8 of 10, and
8 points ship on all. I stopped there: such a site does hold classes that the others have hardly seen.

**Dropped:** the guard for classes of retired sites, with `untaught`. It held for one run and 64 classes, and cost a gain whenever an output was spare. Training now keeps a parent's absent classes, and the seal lists them as unjudged.
On real nodes, one site of five alone had a class and was retired. Its recall was 92.6 before and 94.0 after the next run, which sealed a correction and listed the class.

### A site that only gossiped

Three `tiny` sites of seven, cut off just before the cutoff, count for a third of the weight. So the bound asks about 50 points. 0.7.0 sealed there, 68.0 for an average of 39.8, but only because
its withheld rows showed a gain of 54. Held-out rows show the true 28, and the average was kept in all four runs.

| Option | Margin, in points |
| --- | --- |
| As it was | -14.5 and -13.1 |
| The gain on withheld rows, which flatter | -4.4 and -3.9 |
| A fall from the average's recalls on the site's own classes | About -1. It also mixes two scores, since the gain is on the held-out mix |
| **A fall from the best judge's held-out accuracy, scaled by weight** | About +4 |

A contributor still falls from 100, since an average can lean to it. The rule is reasoned from this one case, so it holds only for accuracy, and where held-out rows have replaced withheld ones.

**It is a guess, and an independent test broke it.** Among four sites, an excluded one with easy and conflicting readings fell from 99 to 0, and the fleet from 63.3 to 56.4. 0.7.0 refused that correction.
The judges' sums are alike in both cases, so no rule on them gets both right. Undoing it costs 28 points in a plain partition, and keeping it cost 7 in one of six tasks built against it.
So it stays, and such a gain is never called clear. The real fix needs a fact: a site could gossip how well its own model does on its own rows. [That has replaced the guess](own-scores.md).

## The headline

Sites send, for each class, the squared weights of the rows that only one of two models gets right. That gives a paired standard error for balanced accuracy, F1 and each recall. A task's own metric is computed on the whole and on four parts.
A clear lead or a trailing headline decides before the old test on errors and loss. Held-out rows are kept in sums of their own, since twins among the withheld rows would drown them in a common sum.

`python -m experiments.seal.truth` sets the verdict beside the true gain:

| Run, on seed 1 | Dead | True gain | Verdict |
| --- | --- | --- | --- |
| `tiny`, 6 sites | 0 | 5.5 | Ships, clearly |
| | 1 | 5.3 | Refused: the dead site could lose more |
| `tiny`, 20 sites | 0 | 21.4 | Ships, clearly |
| | 2 | 21.6 | Ships, clearly |
| `turbine`, 100 sites, 64 steps | 5 | 46.1 | Ships, clearly |

A gain of one point at 600 sites with 30 dead was checked only on made-up sums.

On real nodes, the slow site's case now seals its gain. At 200 sites the worst sites have scores, on 400 rows each, and the one with shuffled labels comes first. Four sites with a 0.1% fault and `pr_auc` report 0.82 from 0.77, where the held-out rows give 0.85 from 0.78, and warn that the fault was never found in its 23 rows.

## When held-out rows may not overrule

At first any held-out rows decided. A later week without faults then vetoed every model that found more of them, for its few more false alarms. On eight real nodes with a fault each,
the balanced accuracy stayed at 43.3, where 0.7.0 sealed 61.6. One site's rows could also decide for a whole fleet.

| Option | |
| --- | --- |
| Ask for rows of every class | With 100 classes one is always missing, and then a shuffled log has no remedy. Not built |
| Fill the missing classes in from the withheld rows | It serves only scores that follow from recalls. Not built |
| **Set them aside if the classes that they lack changed more, and clearly** | 61.5 |

A loop that standardises its inputs had its raw held-out rows judge, since the model still beat a constant on them: 70.6 for a model of 79.6, and a gain that was called clear. A site now tries the average on its withheld rows
both in the loop and as they are, and drops its held-out rows if the second is worse. Three sites of four saw that on 150 rows, which left the fourth without a say.

## Small sites

| Option | |
| --- | --- |
| Withhold `least_rows` everywhere | A third of a site of 150 rows |
| Fill up with training rows | The verdict would favour a model that knows them by heart. They now fill only the reported scores, with a warning |
| Masks that cancel in a cell | One absent member spoils the sum. Not built |
| **A coarse vote** | The lead to half a standard error, its scale to a factor of two |

`python -m experiments.seal.votes`, four sites of 622 rows in all, 500 draws:

| True gain | Ships, by exact sums | By votes | Called clear, by votes |
| --- | --- | --- | --- |
| -6.0 | 1% | 1% | 0% |
| -2.3 | 7% | 8% | 1% |
| +4.2 | 52% | 52% | 12% |
| +10.3 | 93% | 93% | 50% |

## Waiting

The bound on readings also says whether missing scores could turn a refusal round, so the seal waits either way. Three things came from the test under churn, or from reading for it:

- A slow site that went offline for a moment ended the wait, since the short limit for sites that are down had long passed. That limit now starts when the site goes.
- Each new proposer began the long wait anew. Surveys now hand on the time.
- A relay that went offline took its cell's scores along. The proposer keeps each cell's fullest answer, and a relay does not send it again.

A trainer was silent while it scored, and so counted as hung after three minutes. It now reports from each forward pass.

## Costs

The scorecard is part of the decided value, so a proposer sends it about 100 times at 600 sites. Packed, it has 9.1 kB there. A small budget keeps the worst lines.

Those few bytes broke a test of a lone site that serves a latecomer, which had passed only by what was left of an open tranche. Aligning leaves a download and 4%, and a site prepaid only 15/16 of that. It now prepays 31/32.
