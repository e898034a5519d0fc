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

Four simulated sites had about 4,000 rows a month, of three makes of gearbox, and took 1,024 steps. Four faults of 40 had no rows after the first month.
The figures are those faults' recall on fresh rows, and in brackets the share of all rows that were wrongly taken for them. With so few passes (48), none gained, so this measures local training.

| Seed | Month 1 | Month 2: made | Kept | Month 3: made | Kept | Accuracy in month 3: made | Kept |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0 | 70.6 (2.0) | 75.3 (5.9) | 74.8 (1.5) | 74.6 (7.7) | 76.4 (1.1) | 77.3 | 87.9 |
| 1 | 52.4 (3.1) | 60.7 (9.0) | 61.6 (2.8) | 61.6 (12.7) | 60.9 (1.8) | 67.1 | 79.6 |
| 2 | 72.0 (3.4) | 78.1 (10.6) | 76.0 (2.5) | 76.5 (13.7) | 75.7 (1.9) | 67.3 | 79.2 |

Kept rows trail by 0.2 points on average. One month of six misses the gate, by 0.1, and it is of seed 2, on which nothing was tuned. Made rows raised three to seven times
as many false alarms, and by the third month had undone all that the second had learned. So they were deleted.

```sh
python experiments/forgetting/months.py "task=gearbox sites=4 budget=5 steps=1024 align.most_passes=48 seed=2" "" "1:0 3:0 5:0 7:0" "1:0 3:0 5:0 7:0"
```

The gate was first missed by 4 to 5 points. The default loss makes up for a site's mix of classes, and what it is told of that mix decides the recall. Month 2 of seed 1:

| The loss counts | The absent classes' further share | Recall |
| --- | --- | --- |
| Every draw | A half | 55.6 |
| Every draw but the further ones | All of it again | 50.7 |
| Each row once | None | 60.2 |
| **Each row once** | **A half** | **61.6** |

I had guessed that more draws would raise the recall. But this net knows a fault's 400 rows by heart, and repeating them only narrows the class.
Counted once, an absent class has fewer rows than the others, and the loss then asks a wider margin for it. A loop's own loss gets no such help.

## Other results

- **A warm month** (four sites, 1,024 steps) now scores 98.7 over all weathers, as its parent does. It scored 80 to 86. Flags and quantities hold as well.
- **A new sensor** first got the readings of random rows of this month. Where it showed a new fault, that put the fault's readings into healthy old rows, and a run on real nodes found half of that fault. An old row now takes them from the nearest new row of its class, by the old features and any quantities.
- **Local training can undo part of a parent,** as was once seen (44.8 became 38.8). It takes skewed sites with hardly any gossip. Sixteen `turbine` sites took a parent of 62.1 to an average of 56.7 without gossip, and of 81.8 with half a model of it. Kept rows gave 57.1 and 83.0, so they do not mend that. The seal can keep the parent, but the passes still start from the worse average.

## What is lost

- **A fault that no running site has kept.** Made rows held the classes of a site that was down or retired, and of a parent that was trained elsewhere. Now those are forgotten, and `verify` fails. The first month after an upgrade needs earlier months' files once.
- **Quick learning of a true change.** Where the same readings came to give other targets, half of the rows were out of date, and a regression scored an R² of 81.1 on new rows for 97.7. An independent test found that. [`verify` now fails it](months-apart.md), and `earlier_rows=False` is the remedy.
- **Real rows are stored for longer than their files.** They stay at the site.

## Other guesses about a parent and its rows

- **Where new columns lie** was guessed for rows without names: they were taken to be last, and the parent's scales chose the axis. A sensor in the middle passed in silence. Now only recorded names place them, and anything else is refused.
- **Which part of a row is its label** was guessed when rows were withheld. The contract now says.
- **Windows that were cut by hand** are still found by their equal values. That only widens the gaps around withheld rows. A refusal would need the same code, and would turn away tasks that work.

## What stayed

A site's own model is still guarded by made rows (`trainer/personal/`), since a site cannot keep rows that it never had.
The rest of that design is in `experiments/forgetting/made-rows.patch`, and runs in release 0.13.0.
