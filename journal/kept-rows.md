# Sites keep real rows, in place of rows made from the parent

## The problem

Up to 0.13.0, a site kept an absent class by moving its own rows until the parent took them for that class, and holding the new model to
the parent on those: see [forgetting](forgetting.md). That needed a gossiped census of classes, a second copy of the model, hooks on the
optimizer, and about 40 thresholds. A step took four to ten times as long, and eight known issues followed from it. It could not keep
[a season](bug-warm-month-forgets-the-cold.md), a quantity, or a fault that only a code shows. Nothing real could check an absent
fault, so `verify` passed with a note.

## What was chosen

Each run writes one file at each site, with a sample of the site's rows. The next run appends those to the site's Dataset. Nothing else in
training, the passes or the seal knows of them, so loops, adapters and chosen rows need no code of their own.

- A row keeps its use. Those that judged or steered never train, so they can score the parent and the new model alike.
- The file is rebuilt at every start from the parent's file and this month's rows. So no stamp can be stale, and mended labels are what is kept. A run that is thrown away leaves no rows in its sibling.
- A row's group is its rarest class, or its rarest flag in its less usual state. So a fault that is logged as 0 needs no rule.
- Rows that are still in this month's files are dropped by their hash. Otherwise a row that judges might train as a kept one.

## How much they count

The first mix had kept rows for an eighth to a half of the draws, and topped each class up to its old share. It was tried on a deep convolutional net
(`vibration`, one site, 200 steps, the mean of seeds 0 to 2). Two classes are absent, and one is new:

| | Absent classes' recall | The new class | False alarms for the absent | Accuracy |
| --- | --- | --- | --- | --- |
| The parent | 81.5 | 0 | 6.9 | 70.0 |
| With new rows of all classes | 82.4 | 73.2 | 3.5 | 79.6 |
| The first mix | 79.2 | 52.2 | 3.9 | 77.1 |
| The absent get up to half as much again | 81.9 | 43.6 | 4.5 | 76.3 |
| Classes that have grown keep this month's share | 76.6 | 75.2 | 2.9 | 78.6 |
| The same, and the absent get a quarter more | 76.7 | 72.7 | 2.8 | 78.3 |
| **The same, and half more** | **82.2** | **67.9** | **4.4** | **77.9** |

The first mix halved the share of a new class, which I had not foreseen. Lifting the absent classes made that worse. So this month's rows of a
class that has grown are repeated too. An absent class needs more than its old share, since the model knows its rows and they push back less than fresh ones.

Not tried: drawing kept rows evenly by class. It would raise a fault of 0.3% to 2.5% of the rows, and its false alarms with it.

## The gate

Over three months in a `gearbox` fleet, the recall of absent faults must stay within 2 points of what made rows give, with no more false alarms.

## What is lost

- **A fault that no running site has kept.** Made rows held the classes of a site that was down or retired, and of a parent that was trained elsewhere. Now those are forgotten, and `verify` fails. The first month after an upgrade needs earlier months' files once.
- **Real rows are stored for longer than their files.** They stay at the site.

## What stayed

A site's own model is still guarded by made rows (`learning/personal/`), since a site cannot keep rows that it never had.
The rest of that design is in `experiments/forgetting/made-rows.patch`, and runs in release 0.13.0.
