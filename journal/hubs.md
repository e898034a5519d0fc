# Unmetered sites as hubs

**Decision:** a site whose budget is `unmetered` passes on the changes of every cell's visit, as a cache that holds no model. It also takes one owner's seat. Nothing depends on it.

## The problem

A member of a whole pass sends its gradient, 5.5 MB at 50M parameters, and relays as much as it fetches, 7.2 MB. A shore data centre could send the second part for nothing. But relays were drawn from the visiting cell, and no site counted for more than 1.3 times the median. So one such site changed neither the plan nor anybody's bill.

## Options

| Design | A metered member pays, in MB a visit | Against it |
| --- | --- | --- |
| No hub | 16.3 | |
| The hub owns every lot | 6.4, by arithmetic | It would step the whole model on one processor, about 30 s a pass, and keep every cell's view of it. Its death would move all states at once |
| **The hub caches the owners' answers** | **8.5,** planned | Owners still pay for their standbys |

The cache is keyed by the lot and by the asker's view, so members that are behind get what they need too. It takes no trainer, view or disk. A member's route is the hub, the owner and the standby, as it was with any relay.
A hub may send for 1.5 times as long as a member needs to fetch. One link of 50 Mbit/s therefore serves a cell of 37 on links of 2 Mbit/s.

## Measured

In the fault simulator, 96 sites made 7 calm passes at 50M parameters, 2 Mbit/s and 1.2 s, on seed 0.

| | Changes and gradients, MB for each visit of a metered site | Seconds a pass |
| --- | --- | --- |
| No hub | 14.7 | 177 |
| One hub at 50 Mbit/s | 7.2 | 181 |

The planner gives these sites 92 visits each for 47, and 200 sites 94 for 48. That is 1.96 times, just short of the two that we wanted.
**At 600 sites the hours bind.** The plan has 76 visits for 49, in smaller blocks, and leaves a sixth of the bytes. Wider passes would spend them.

## What broke

- Seats are spread evenly over the cells, and that rule took the hub's seat away every third visit. An unmetered site now keeps it.
- The cost of a lap is the mean over a cell's members. A hub among them would have made every cell seem poor, so only metered members count.
- Reasoning about bills for both directions showed that **a standing owner could exceed such a bill,** with or without hubs. It receives about twice what it sends, and the plan assumed as much each way. The worst of 12 simulated sites spent 108% of its bill, and of 24 sites 102%.
  Half of what a site receives in the passes beyond what it sends is now charged to it, so owners retire sooner. The worst site then spent 88%.

## Not done

- Hubs under `billing = "both"`. They would save nearly as much there, but the planner would have to price the changes that members receive.
- The standby's change could come from the hub too, for 3% more. But a hub asks the standby when the owner is gone, so they could wait for each other.
