# Faults took aligning's bytes while reserves lay idle

On a budget of 1.72 MB, with 43,000 weights, half of the budget is reserves whose size follows the neighbours and not the model. In the fault simulator, a third of the sites die in training.

**Fix (9da83d6).** The seal's reserve included a handshake with each neighbour, for a site that reboots and then serves a latecomer. Aligning may now use those bytes once the site has the average. No plan counts on them, and the cap has not moved.

| Passes | Planned | Before | After |
| --- | --- | --- | --- |
| 32 sites | 147 | 126 | 147 |
| 96 sites, in turns | 131 | 0 and 66 in two runs | **103** |
| 96 sites, whole passes | 51 | | **34** |

The first two were measured while the seal's calls were released too, which is about 20 kB more. With those kept, 32 sites are still not cut short.

| kB a site, of 96 | Planned | No faults | A third gone, in turns | In whole passes |
| --- | --- | --- | --- | --- |
| Upkeep | 144 | 203 | **333** | 276 |
| Deciding | 44 | 25 | 80 | 88 |

**Still open.** We had suspected the questions about undecided slots, but they take 9 kB. The rest is spread out:

- The closing's trees go round dead counterparts, so a site calls 33 sites that are not its neighbours, and pays a handshake with each that lives.
- Tranches shrink as bytes run low, so their witnesses cost about 70 kB.
- With each site offline 15% of the time, upkeep reaches 500 kB before the average, and no pass was made. The release is far less than was missing.

The margin and the last reserve cover what a kernel sends again while its site is paused, which can happen in any pass. Releasing them would break the cap, so we did not.
