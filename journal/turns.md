# What turns buy, and how the fleet finds their shape

At 600 sites, 270 passes of all sites left models that need their size 13 to 26 points short. Here one cell works at a time, so
the same bytes buy about 4,800 passes. [Taking turns](taking-turns.md) has the protocol. This entry has the learning.

Every figure is held-out accuracy from **one run** of `python -m skerry.learning.simulate` at 600 sites, with `align.pooled=true`,
from an average after 1,024 steps of seed 1. Similar settings differ by up to a point on `provinces`, and by a few tenths on
`gearbox`. Those two, `places` and `turbine` were tuned on, and `wakes` never. Most gradients were taken in bfloat16, for speed.
The step was replaced halfway: "old step" is that of [the first design](aligning.md). Compare only within a row.

## What each part gains by itself

With today's defaults and the planner's bytes and time, at 5 models (6.7 for `provinces`, which pays its fixed costs).

| | `gearbox` | `provinces` | Hours, of a run of 6 | The same of 72 |
| --- | --- | --- | --- | --- |
| The average | 38.9 | 4.2 | | |
| Passes of all sites | 76.9 | 76.6 | 0.14 | 1.7 |
| Turns, with next to no closing | 92.7 | 82.1 | 1.24 | 15 |
| **Turns and the closing** | **93.1** | **87.9** | 1.24 | 15 |
| Less the decay in turns | 91.2, in an earlier run | 87.8 | | |

The hours are the planner's, for `gearbox`. The closing's 50 or so passes take about 0.02 of them, out of the turns' time. The rule for the shape changes
nothing on these two. On `places`, turns of one cell ended at 61.2 before their closing, and widening ones at 66.5. It costs no time, since wider turns
make fewer passes. A run with neither widening nor a long closing was not finished. [The step](step.md) has what whitening and the rates gain.

## The closing

The first version let the closing go back up to the full rate, as if it were a run of its own. That undid much of what the last
turns had annealed. With the old step on `provinces`:

| The closing's pace | 1 | 0.3 | 0.1 |
| --- | --- | --- | --- |
| Accuracy | 79.1 | **84.1** | 82.8 |

At full pace a longer closing looked better (82.0 with 35% of a site's passes), and I nearly chose that. At 0.3 it is worse: 83.4
with 15%, 81.2 with 30% and 75.8 with 50%. On `gearbox` a pace of 0.15 equals 0.3. A closing that begins before the turns have
annealed starts at their pace.

## Passes count for more than bytes

| Old step | `gearbox` | `provinces` |
| --- | --- | --- |
| Turns of one cell, 4,700 passes | 88.6 | 81.2 |
| Turns of two cells, half as many | 82.9 | 75.2 |
| 1.5 to 1.75 times as many passes, and smaller | 89.4 | 83.9 |
| Two laps in place of three | 88.4 | 83.0 |
| One lap, and four | | 79.5, 78.4 |
| 1,024 rows a pass in place of 2,048 | 86.8 | |

So doubling the passes gains about 1.8 times what doubling their size does, and two laps are as good as three. 4,096 rows gained 0.2.
The planner maximises a product of those powers over laps, width and the number of passes. **At 600 sites time binds before bytes
do:** a quarter of the run holds about 4,800 passes, whatever the budget. My first planner took the narrowest turns that fitted, and so
fell off a cliff to two cells at 10 models, with fewer passes than at 5. Now passes that turns have no time for go to the closing,
and a larger budget buys larger passes, wider turns and more bits.

**That is not yet enough.** At 10 models `gearbox` scored 92.1 against 92.9 at 5, from the same average. The planner had
traded a fifth of the passes for turns of two cells and passes half as large again. The cause is that [large passes sink the rates](gap.md).
`provinces` went from 88.4 at 6.7 models to 90.2 at 12.

For the same reason gossip keeps its 40%. On `gearbox` it is nearly worthless, but the turns cannot use its bytes either:

| Gossip, in models | 1.7 | 0.8 | 0.4 | 0 |
| --- | --- | --- | --- | --- |
| The average | 38.9 | 30.1 | 21.0 | 6.2 |
| After 2.55 models of turns, old step | 88.6 | 88.7 | 88.2 | 87.2 |
| With the freed bytes too, and 25 to 40% more time | | 89.0 | 88.8 | 87.7 |

Those runs spent the freed bytes on more laps, which we now know to be a poor use. Larger passes were not tried.

Small fleets gain little (`provinces` 73.9 against 71.4 with all sites at 96 sites, and 75.4 against 72.6 at 128), since a lap has few turns, and a turn of a few sites mirrors the fleet badly. Twelve sites in cells of four scored
64.6 on real processes with the large fleet's shape, against 88 with all sites. So the closing's share grows up to 70%, and two cells take no
turns. That fleet then scores 88.0 in the simulator, and 90.5 as one cell: **small cells still cost accuracy.**

## The hand-over

| New step | `gearbox` | `provinces` |
| --- | --- | --- |
| 5 bits | 90.7 | 87.0 |
| **6 bits**, with fewer laps or smaller passes | 91.2 | 88.2 |
| The optimizer's state in 5 or 6% of that, against 15% | +0.1 | -0.9 |

The state gets 10%. Rounding the *final* correction to 5 bits cost `provinces` 4 points, since no pass mends it. It gets two bits more
than a hand-over, which only the seal's reserve pays for. With the old step, 4 bits lost 2 points of `provinces`.

Three ways of holding a cell back all lost on `provinces`: handing on 70% of a turn's movement (-0.7), pulling weights towards the model
that was handed in (-3), and warming up in each turn (-4). A rate that falls within each turn lost 1.6, and a floor under the last
turns' rate changed nothing. The model is short of steps, not of caution.

## Weight decay

A steady decay helps most workloads, and harms those whose cells know different things:

| Total decay, as a logarithm | 0 | 1 | 2.5 | 5 |
| --- | --- | --- | --- | --- |
| `gearbox`, three laps | 90.7 | 91.8 | 92.7 | |
| `gearbox`, two laps | | | 93.3 | 92.2 |
| `turbine` | 92.4 | | 92.8 | |
| `provinces` | 87.0 | 84.8 | | |

Sparing the first and last matrix did not save `provinces` (82.6 at 2.5), and cost `gearbox` 0.5. Decay in proportion to overfitting
reached only 91.9 to 92.4 on `gearbox`, since no row has been seen twice in the first lap, and it took a small fleet from 85 to 81.
What tells the two kinds apart is how far a turn lowers its own cell's withheld loss: to 0.7 or more of what it was on `gearbox` and `turbine`,
and to 0.5 or less on `provinces` and `places`. Only the first kind can teach again what fades. So turns decay by 2.5 above 0.75, and not at all below 0.5.

Overfitting is now measured only on the model that is handed in. Within a turn it mostly shows the cell's skew, and that
decay cost `provinces` 2.5 points.

## The shape

`places` has one country a site. In turns of one cell it stays near 50 for three laps: a cell's loss falls from 3.2 to 0.8 in its turn, and
is back at 3.2 a lap later. On `gearbox`, what a cell finds a lap later is *better* than what it handed on.

| `places` | Accuracy |
| --- | --- |
| All sites | 69.8 |
| One cell, and 60% for the closing | 70.0 |
| Two cells from the start, and four | 70.1 to 71.2, 70.4 to 70.6 |
| Widening fourfold, from the second lap on (new step) | 69.7 |
| **Doubling, from the first lap on** (new step) | 70.2 |

Turns double once six cells have forgotten over twice what was gained, and over half of the loss itself. Where nothing was gained they widen
fourfold. Comparing with the average alone would widen `gearbox`, whose loss stays above the average's for three turns while its accuracy climbs from 39 to 52.

**I changed this rule twice after seeing the final seed.** On seed 301 it doubled the turns of `provinces`, whose first turns look like those of
`places`. Believing that a wrong doubling costs 6 points and a late one under 1, I made it wait for two thirds of the first lap. Both beliefs were wrong:

| Seed 301 | After six cells | After twelve |
| --- | --- | --- |
| `provinces`, at 6.7 and 5 models | 87.8, 82.3 | 88.4, 82.8 |
| `places` | 70.9, with the fourfold step | 65.5 |

In that run of `places`, twelve narrow turns took the loss from 3.1 to about 7, and two cells a turn never made up for it. So six it is, with the fourfold step.

A fleet stops gaining when half a lap of cells find the loss no lower than a lap before. It then takes one more lap, since lowering the rate
still gains, or closes at once if the average is better. With two laps only the second can save anything.

## A dead site

`turbine` at 6 sites lost up to 9 points when one died. The cause is the decay, which erases what no living site can teach again:

| Seed 202, from 77.9 | With decay | Without |
| --- | --- | --- |
| All alive | 77.9 | |
| One dead, old step | 68.9 | 77.9 |
| One dead, new step | | 73.4 |

The survivors' withheld loss *falls* meanwhile, by 11 and 17%. So while a fleet of under ten sites lacks one, weights do not fade, and a pass must
gain up to 35% to be kept. I first dropped the decay wherever the default recipe had one of its own. That cost 16 sites of `vibration` 0.7 and 1.6 points, of `alarms`
1.9 (balanced) and of `digits` 0.3, so that decay earns its lines. The judge's general doubt of small gains is gone, since
[the seal](last-guard.md) now has one.

**This is not solved at 16 sites.** With one dead, gains of 7 to 11% in the withheld loss came with -1.0 on `turbine`, and -1.0 and +2.4 on `vibration`.
Withheld rows cannot tell these apart, and the seal refuses all three. The old step and rules shipped -0.1, +1.0 and +2.4.

Nor is it solved for very few rows. With 24 withheld, the pass that they choose passes the seal that they judge, and three runs ended 1.8 to 4.0 points
below their average. The seal has since got [a test by the gain's standard error](proving-a-gain.md).

## Not measured again

The adjusted loss, the limits for fleets that can withhold no rows, and the guess at their overfitting stay on the figures in
[the first design](aligning.md).

Not tried: half of a cell sending, which saves a quarter of a pass's bytes but no time; more turns for cells with more rows, which their
budgets cannot pay for; averaging over a lap; and coding a hand-over against the last lap's, which would save under a bit and need both ends to keep it.
