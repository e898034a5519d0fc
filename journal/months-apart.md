# Kept rows and this month's are scored apart

**Decision:** sites score the two sets apart, and `verify` fails a model that gives up either. This month's rows decide against the parent where they are clear.
A few training rows of each class show a fault that is too rare to withhold. A loop draws a rare new fault more often.

## Rows that contradict each other

After two faults had swapped their signs, or a quantity had drifted, the model fitted neither month, and every check passed. On the mixed rows, what it lost on the kept ones was offset by what it gained on the new.

| Option | Why not, or why |
| --- | --- |
| Drop kept rows that the parent fits and this month contradicts | A retrofit and a mistake in this month's labels give the same bytes. Dropping would destroy the only right rows in the second case. Not built |
| Try a few hundred steps with and without kept rows at each site | A short trial favours the model without them in any new season too. Not built |
| Weigh a kept row by how far it is from this month's readings | It needs a distance between rows, which is a guess about what they mean. Not built |
| **Score them apart, and fail the run** | Both sets train, so a model that gives one up has met rows that it cannot reconcile |

I had expected the model to end between the two months, so that it always falls below its parent on the kept rows. It does not. Four simulated sites, after a swap of two faults that had 5% each:

| This month's share of each | Recalls on fresh rows | What shows it |
| --- | --- | --- |
| 5% | 20 and 83, or 43 and 32 | The fall on the kept rows, and the gap |
| 3% or 1% | 0 and 0 | Only the gap between the two sets |

A class that has become rarer is topped up from the kept rows, which then win outright. So there is a second check: a class is found 20 points less often in this month's rows, and the run has closed under half of that.
A month that is simply so much harder fails it too. Another season, a slight drift, another mix of faults and half as much noise again all pass.

The parent is scored on kept rows even if it has no manifest. A test on real nodes found that such a parent switched the check off.

An independent test then gave half of one fault another label, and 28 judging rows showed its fall from 96 to 79 too weakly. So sites also count hits on up to 128 training rows of each class in each set.
Those show the same two signs far more surely, but a model may know them by heart. So the withheld rows must point the same way, at a chance of one in five over all classes.

**Still open:** the run does not get such a month right by itself, and costs its bytes before anybody knows. A drift of under 2 points a month passes every month, however far it adds up.

## A fault of eight rows

None of its rows may be withheld, and then the two models tie. In one month of five the seal kept a parent with a recall of 0 for 90.
Sites now count which of a few training rows of each class each model gets right. A model can know those by heart, so they only count where the other finds under a quarter of them.
In a refresh the average is the parent, so the same counts also let the passes win a tie with the average.

## A loop's rare new fault

Four sites had 8 rows of it among 4,000 each. These are its recalls in three months, without passes:

| Trainer | 256 steps | 1,024 steps |
| --- | --- | --- |
| A task | 90, 83, 79 | 83, 84, 83 |
| AdamW | 36, 18, 0 | 77, 85, 83 |
| AdamW without kept rows | 0, 18, 4 | 82, 85, 86 |
| AdamW, with the fault drawn twice as often | 40, 87, 31 | 82, 93, 90 |
| The same, four times as often | 85, 89, 86 | |

I had blamed the kept rows, but the cause is that the parent has learned never to give that output, and a plain loop meets the fault too seldom to undo that. Healthy rows kept a recall of 99.9 throughout.
A loop now draws a class that its site's kept rows lack up to eight times as often, and for at most 2% of the draws. The passes draw it at its true share. A task gained nothing from more draws, so it gets none.
