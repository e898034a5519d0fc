# How many visits a plan pays for

Whole passes gain 0.15 to 0.3 points for each tenth more bytes, so every reserve has a price. And one cell works at a time, so time can run out before bytes do.
`planning/visits.py` prices one visit, and `planning/align.py` counts them. Figures are the planner's, for 600 sites and 5 models, at 1.5 bits a weight down, 0.7 up and 12 for the state.

## Bytes

| Each site keeps, besides the seal's reserve | Laps at 50M | A latecomer needs |
| --- | --- | --- |
| One more copy of the correction (7ec486f) | 44 | One finished neighbour |
| **An eighth of a copy, and a whole one in the three cells that may end the visits** (4210604) | 46 | Eight |

Sketched turns end in passes of all sites, after which each holds the correction. After visits only one cell does, so every site passes it on once, which takes what the seal's reserve had for a latecomer.
A site with fewer than 32 neighbours keeps enough for a quarter of them to serve one. Not tried: a correction of 6 bits for 8, which would buy 2% more visits.

Gossip got a tenth, and [now gets 4%](tuning-whole-passes.md). That is free: its core makes the commit so cheap that visits get 3.8 M, against 3.3 M with no gossip (`wakes` at 200 sites: 87.5 against 83.0). Closing passes lost 0.2 to 0.5 points, so there are none.

## Time

A visit takes as long as its busiest link. A model of 1M has four parts of 512 by 512, so each owner receives eight whole gradients. The planner halves the side when that buys 30% more laps.
We first asked for 15%, which gave `gearbox` a side of 128. There each direction of a gradient costs four times as much as at 512, and nobody has measured its score.

| 1M at 512 kbit/s | A visit |
| --- | --- |
| Side 512 | 26 s |
| Side 256 | 10 to 12 s |
| Side 128 | 8 s |

At 50M and 2 Mbit/s a visit takes 92 s, and 46 laps take 21.5 of the 35.8 hours that half of the run allows. Room for all of them at half the pace would have cost 8 laps in every calm run.
So visits fill at most 62.5% of their time, where half the pace still makes four fifths. A plan that time limits keeps bytes for a quarter more, in case the fleet is quicker.

**Time limits large fleets.** The number of passes, and not of laps, is what fits: about 850 at the real size. So 2,000 sites get 14 laps, and leave much of their budget to gossip.

## Against the fault simulator

64 sites, 1M and no faults. Its stand-in for the learning sends the plan's payloads, so this checks packets, calls and times, and not the bits.

| | Planned | Simulated |
| --- | --- | --- |
| Passes | 58 | 60 |
| Until the seal begins | 1,761 s | 1,703 s |
| kB a site for passes, hand-overs and the seal | 8,812, 1,483, 1,087 | 8,741, 1,486, 1,072 |
| For upkeep | 332 | 518 |

## When "auto" takes them

The same bytes buy several times as many sketched passes, so whole ones win only where there are enough of them. Each figure is one run of the learning simulator, on seed 1 and 5 models.

| Sites | Whole passes | `wakes`, whole and sketched | `gearbox` | `turbine` |
| --- | --- | --- | --- | --- |
| 96 | 112 | 64.6, 76.9 | 73.4, 74.2 | 85.9, 90.3 |
| 200 | 200 to 224 | 79.7, 82.5 | 85.8, 83.5 | 90.6, 91.4 |
| 300 | 345 | 88.9, 84.2 | | 92.1, 91.7 |
| 600 | Over 550 | 96, 87 | 98, 93 | 92.5, 92.4 |

So "auto" takes them from 128 sites and 300 planned passes on, or from 200 passes with 512 sites. The model must train 500,000 weights: `provinces`, with 230,000, scored 80 against 88 even with 36 laps.
It must have no BatchNorm: `vibration` scored 80.9 against 88.7 at 200 sites, and was not measured at 600.
[A run with a parent takes them too](passes-from-a-parent.md). One with a tenth of its values frozen keeps sketched turns, which stop early and so keep a good start. That is a precaution, and was not measured.
A rehearsal chooses by its own plan, so one of few sites, or one so short that processors limit the passes, can take sketched turns where the real fleet would not.
