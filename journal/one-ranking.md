# One ranking for the average and the parent

**Decision:** `merge/seal/ranking.py` says which of two models the rows favour, and may answer that it cannot tell. The parent goes through it in the average's place. It replaces `prefers_parent`. [The seal](../docs/seal.md#the-ranking) has the table.

## The problem

Held-out rows overruled withheld ones, because withheld rows can have twins that trained. But held-out rows are usually the latest week, and lack whatever came before. In [bug 152](bug-152-parent-ships-over-a-better-model.md), a loss of 0.01 °C there outvoted a gain of about 50 points of R².
The correction and the parent also had different escapes, for kept rows and for new classes, so mending one left the other.

## The options

Only the last was built. The others were worked through on the cases of `tests/merge/test_verdict.py` and `test_ranking.py`.

| Option | Why not, or why |
| --- | --- |
| Pool both sets of rows | Twins give +28 on withheld rows for a true -5, and the worse model ships |
| Rank each model by its worse set | It gets the frost and the twins right. But with half of a month's labels spoiled, the parent's worse set is the spoiled one, and it loses |
| Cap a model's withheld score at its held-out one, and add the two leads | A noisy week caps both models alike, and the hair decides again |
| **The loser may appeal to a larger difference, and wins if that costs little** | The cost of a wrong appeal is at most the 2 points that `verify` allows anyway |

The sums of a frost followed by a heat wave look just like those of twins: a large gain on withheld rows, and a smaller but real loss on held-out ones. No rule gets both right, so that answer is undecided, and `verify` fails.
Against the average, the held-out rows' favourite then ships and the other file is kept. Against the parent, the run's model ships, since the user has the parent's file already.
That was wrong for a ruined model: one that called most rows a new class had "found" it, and shipped at 14% over a parent of 94%. So the parent is kept if the other has given up more recall than a whole class has, and more than it has gained. `verify` still fails.

Withheld rows that lack the classes for which a model is wanted have [flattered it by 26 points](one-verdict.md#a-site-that-only-gossiped). So they may turn a slight loss, but never make a ranking undecided.

## A frost that nobody withheld

A small site withholds two short blocks, so two days of frost often lie between them. Classes had the rows that trained to show that, and quantities had nothing. Each site now scores up to 2,048 of this month's training rows too.
A lower error there proves little, since a model may know them by heart. But that cannot make the *other* model err more on them than on withheld rows. So they count only if it does, by the 10% that `verify` allows.

## Silent sites

A silent site that finished the passes has nothing to lose by the correction, and everything by the parent. Asking the parent's lead to cover every silent site would ship a model that is 5 points worse whenever a twentieth of the fleet is down.
Applying `may_miss` alone would throw away a frost that one small site has met. So silence tips a slight loss towards the run's model, and `may_miss` and the sites' own classes apply to a large one.

## What is left

The ranking is still a chain of cases, and `_overlook` remains beside the appeals because it sees single classes. The parent meets only the winner, so two slight losses can add up.

Three stray labels that the passes learn by heart pass for a new fault, at a cost of under 2 points. I looked at weighing the false alarms against the class's share of the rows. But with balanced accuracy, a real fault that is as rare gets as many.
A month with fainter cases of a fault is taken for a contradiction of the kept rows. Its recalls are like those of a fault that was half relabelled, so telling them apart needs more than the seal's sums. Each has an expected failure in `test_ranking.py`.
