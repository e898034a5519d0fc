# Waits that cost passes, and repairs that cost bytes

**Decision:** whole passes make up the time that they spend waiting for absent sites. A large average waits for an absent site, since redoing its work would take the passes' bytes. Owners among a visit's members stay, for small models.

## Faults that heal took passes

The passes have a limit on their time, and every wait counted against it. Five pauses of the owners left a simulated fleet 26 of its twin's 45 passes, and a real one scored 77.1 for 92.7.

We first suspected a slow takeover. But a standby leads from the next roll call on. What remains is finding out that a peer is gone, which takes about two seconds where a visit takes one, and can happen three times in a visit. Shorter timeouts would only move that problem to quicker links.

So the baton now keeps what a calm visit takes, and what troubled visits took beyond that. A visit is troubled if a site has lately left, or if a lot was not stepped by its owner. The fleet makes as many passes as it would have had time for without those waits. The same run then makes all 45.
This replaces two floors, of 85% under churn and of 90% after lost steps. Links that are simply slow still cut the passes.

| Rule for passes beyond the planned ones | Outcome |
| --- | --- |
| Always made up | Endless churn would make a run late for passes that nobody planned |
| Not while the fleet counts as churning | Five pauses were sometimes churn and sometimes not, so the test's result depended on who relayed |
| **Not while any site is away** | Chosen |

## The average's repairs

These are MB a site in the fault simulator, for 32 sites and one matrix of 50M parameters, which has no core. Sites are offline for 15% of the time, in spells of a minute. The change was made on seed 0.

| | Storing | Summing | Spreading | Seconds until 80% had the average |
| --- | --- | --- | --- | --- |
| Calm | 73.0 | 19.9 | 58.8 | 817 |
| Churn, before | 84.0 | 34.7 | 65.0 | 1,573 |
| Churn, after | 76.5 | 22.4 | 64.4 | 1,299 |
| The same, on seed 1 | 77.0 | 22.4 | 63.0 | 1,522 |

Six of the 32 sites had declared themselves slow after one outage, and all of their work was redone. Keepers were replaced at once until the cell had seen three returns. Both now wait, for four times the longest absence seen.
The wait is at most the time of the passes that one contribution would buy. A model of that size that has a core averages about 2 MB a site, so it does not wait at all. `--layer-width` gives the simulator such a model.

If the plan is told of long outages, the average waits that long before it excludes a site, as far as the passes have time to spare. That was not measured.

## 600 sites in weather

One run had 600 simulated sites, 50M parameters with a core, and a budget of 2.2 models. Spells lasted ten minutes and began after the average. A region was gone from the second hour for six hours, and 5% of the sites were to die.
**It was stopped after 131 visits, in 13.7 hours,** since a visit takes about 15 s to simulate. So it does not show what share of the planned steps such a fleet makes.

All 13 parts had a step in 128 of those visits, and a step had 24.9 members of 33. Three times a part went on from a view. **The passes waited for the region for about 4.7 of its six hours.** The real job has about that much time to spare, so it could be late.

## Time: little was gained

| Change | In the simulator, at 50M, 2 Mbit/s and 1.2 s |
| --- | --- |
| A small part gets an owner of its own, instead of making one lot a quarter heavier | A calm pass of 96 sites took 177 s for 192, of which 86 are the gradient |
| Each relay is filled before the next is used: 2.4 for each of 16 lots, in place of 5 | The changes took 48 s for 46. Owners pay less, so 600 sites seated 210 newcomers for 258 in 540 visits, dealt without a network |
| A download counts as lagging by the size of its real batches | The writer sent 113 MB for 279, and the ending took about 1,300 s for 2,160. Only the simulator's large chunks had set that off |
| The result goes down two trees of cells, and not along a chain | Not timed. Among 18 cells it takes at most 6 hops for 17 |

**Real nodes showed no gain.** On an idle machine, 64 nodes in two cells had 9.8M parameters, 20 lots, 8 Mbit/s and an emulated 0.3 s. In three runs each, the median pass took 10.6, 11.5 and 11.7 s before these changes, and 11.0, 11.9 and 12.1 s after.
The ending took 83 to 86 s before, and 80 to 85 s after. Two cells use no tree. We kept the fewer relays for their bytes.

**A pass cannot come within 1.25 times the floor of 67 s while matrices are kept in halves.** With 17 lots, an owner's link needs 46 s for the gradients, where the floor allows 23. With 33 s for the changes and 17 s for the gradient, the least is about 100 s.
The standby could gather half of the members and save 20 s, but its partial total would cost 6% more bytes.

The writer still gathers all states, which takes about 400 s. A correction is coded on one grid for the whole model, by a trainer, so owners cannot each write their part.

## Owners among the members stay

We wanted standing owners to be the only design. These are the visits that the planner gives each site on a budget of five models:

| Sites | Parameters | Standing owners | Members own |
| --- | --- | --- | --- |
| 12 | 0.1M | 8 | 11 |
| 24 | 1M | 23 | 21 |
| 96 | 0.5M | 18 | 22 |
| 600 | 1M | 25 | 28 |
| 600 | 4M | 31 | 33 |

A small model has few lots, so its owners soon retire, and each successor fetches every cell's view. Losing up to a quarter of the passes is too much for about 40 lines.

## What else broke

- An owner without a standby paused for 12 s, came back and stepped. The member that passed the baton on had given up on it, so the step was lost. That member now asks the owner once more.
- An owner that had just retired sent its gradient from bytes that its hand-over was still spending, and could then not serve a latecomer. Seated members now keep those bytes.
- One slow member in the trees of the last cell held up the result for all below it. Slow and absent members are now leaves.
