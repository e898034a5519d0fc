# The seal checks a class that nobody has on rows made from the parent

**Decision:** in a run with a parent, each site makes rows of the scarce classes that its judging rows lack, and counts how many the average and the candidate find (`learning/align/made_judging.py`).
Such a class counts as one among all, and the gain must cover what it loses beyond 5 points and two standard errors. Without those, 2 rows of 13 cost a gain of 3 points.

## The problem

[One verdict](one-verdict.md) dropped the guard for the classes of retired and long-down sites, since [training keeps them](forgetting.md). Nothing checked that the passes did.

| Option | |
| --- | --- |
| As 0.7.0: such a class is lost in full, with its site's weight | It refuses a gain although the class is kept, as it usually is. It lasts for one run, and misses a fault that merely did not occur. It stays for models of which no rows can be made |
| Hand each site's classes on in the manifest | The same refusals, and bytes in every vote. Not built |
| Rows made from the average | They flatter it by up to 7 points, below |
| **Rows made from the parent** | Within 3 points, unless the class is wholly lost |

## Do made rows tell the truth?

The passes train on rows that are made in the same way, so I expected them to hide a loss. `python -m experiments.seal.made_rows` sets them beside real held-out rows, for two classes that are gone in the second month. Each line is one run:

| Workload | The passes keep the classes | The average's recall | True change | On rows from the parent | From the average |
| --- | --- | --- | --- | --- | --- |
| `turbine`, 8 sites | No | 91, 92 | -10, -6 | -13, -7 | -17, -10 |
| | Yes | | -2, 0 | -2, 0 | -3, -2 |
| Rare faults, 4 sites | No | 97, 98 | -97, -98 | -99, -100 | -100, -100 |
| | Yes | | 0, 0 | 0, 0 | -1, -2 |
| `flags`, 6 sites | No | 81, 84 | -81, -83 | -99, -94 | -100, -95 |
| | Yes | | -2, +1 | 0, 0 | -7, -3 |
| `vibration`, 6 sites | No | 91, 69 | -1, -1 | -1, -3 | -1, -1 |

On `gearbox` the passes changed nothing, so that run says nothing. No row reached a class that the parent never had, in about 500 tries.
Of classes that it knew, half to all of the rows arrived. The bar is a tenth.

## A class that no made row reaches need not be spare

An independent test retired one site of five, which alone had a fault. The model took readings and an integer code, and had a spare output. These are single runs on four real nodes, with true recalls of the average and then the final model:

| The fault shows in | Passes | Its recall | The other classes' | |
| --- | --- | --- | --- | --- |
| Readings | 57 | 100, 100 | 66, 82 | Sealed |
| A code, through an embedding | 57 | 100, 100 | 65, 84 | Sealed |
| A code, one-hot encoded | 57 | 100, 85 | 66, 86 | Sealed |
| | 110 | 99, 7 | 79, 85 | Sealed, where 0.7.0 refused |
| A code, and the readings are integers too | 57 | 100, 100 | 66, 85 | Refused, as by 0.7.0. The figures are from a run with no retired site |

Such a class now falls back on 0.7.0's rule, unless the parent's scorecard had no rows of it. That refuses the third line too, though it is a net gain. Without a scorecard, the doubt is kept only for a model that takes integers, which costs the second line its gain.
Where no site has gone, the class is still unguarded: taking it as lost would cost every ordinary month its gain.

## A site that only gossiped, in a run without a seal

Only a seal recorded the weights of sites outside the average. But a cell agrees on each exclusion, so its proposer now adds the weight with which it last met the site, and the manifest lists that under `absent`.
It is one member's knowledge, so it can be too low. Counting every unreachable site as typical would have let one that never ran cost each later month its gain.

## Made rows reach codes, and sensors far out

The class above was worse off than unguarded. Training took it for a spare output and stopped keeping it, so the average lost it as well. Refusing the correction could not have helped.

Since 511a13d a made row moves a code's encoding, wherever something that came from the inputs without a gradient meets weights or readings (`retention/codes.py`). That replaces the hook on `nn.Embedding`.
Trying other integers was not built: it finds no code such as 4031, and one out of range ends a GPU's context.

| `months.py "task=coded sites=4 budget=5"`, one run each | The coded class (parent 100): average, final | The other four |
| --- | --- | --- |
| Before | 54.0, 52.9 | 93.5, 94.3 |
| **Shipped** | 100, 100 | 93.5, 94.2 |

The same rig showed a wider hole: a fault that is far out in one sensor. A row's own slope mostly fights its own class, so six short steps zigzag and stop well short. These are recalls on one site, from a parent's 100:

| | A sensor 8 spreads out | 20 | 100 | A table whose usual entries hardly differ |
| --- | --- | --- | --- | --- |
| Plain training | 75 | 96 | 96 | 78 |
| The usual ways alone | 74 | 96 | 96 | 74 |
| Hardly any bound on the gradient | 72 | 96 | 96 | 74 |
| 30 steps | 97 | 98 | 99 | 84 |
| A quarter of the rows in units that sway the parent equally | 69 | 95 | 99 | 100 |
| A quarter the way that all rows agree on | 99 | 98 | 96 | 86 |
| That, in steps that double | 99 | 99 | 97 | 100 |
| **Shipped:** that way, for rows that got nowhere | 100 | 100 | 97 | 100 |

Far enough out a spare output wins too: 58% of the rows got there in a model with embeddings, and all did in a linear one, by sinking the other classes. So a far row counts only if few of its values went far, and its class's own logit rose.

The fallback on 0.7.0's rule stays for what is still not reached: a code that only multiplies, selects or branches, or enters by `einsum`, and a far fault in many values.
