# The protocol of whole passes: owners among the members, and one travelling state

**Decision:** a cohort is a cell, the owners of a pass are members of that cell, and one copy of each part's state goes from cell to cell with every pass. `merge/align/visits/` is that protocol.

## The problem

[Short visits](short-visits.md) send a cohort only the change since its last pass. Somebody must therefore know both the cohort's last view and the present weights.
In the study, a standing owner of each block kept all 20 cohorts' views. The learning simulator paid for that with a ledger of all sites, and charged no handshakes.

## Options

The costs are arithmetic, for 600 sites. Only the second option was built as a protocol. The first one's arithmetic is in `experiments/whole/`.

| | Standing owners | **Owners among the members** |
| --- | --- | --- |
| Bytes beside changes and gradients, at 50M | About 2% | 12 bits a weight for each pass, against 32 × 2.2: 15% |
| The same at 1M | Each block changes its owner 20 times, so members meet new owners at nearly every visit. Handshakes take about a tenth | 15% |
| Who talks to whom | Every site to every owner | A cell among itself, and an owner to one or two sites of the cell before |
| Balancing the bytes | Needs every site's ledger | One roll call |
| 15% of sites offline | 15% of blocks stand still, or each departure costs 20 views | Owners are chosen among those that are there |

The second pays 13% more at the real size, which is perhaps 0.4 points. We took it because it has nothing to agree on or to recover: a state is an immutable message, and an older one will do.
Not tried: coding a state against the receiver's view by its residues, which should save about a bit.

## What keeps it going without agreement

- **Views.** A member names its view by a checksum. It gets the changes since, or a whole view. The caller picks the view that costs the cell least to go on from, and an owner that lacks it copies it first.
- **One baton.** A number names its cell, a cell takes each number once, and a caller needs promises from a majority. A second baton ends at the first cell that is ahead of it.
- **One list for every role.** A member asks the relay, then the owner, then the stand-ins, and takes the role when it comes to itself. Passing the baton on works the same way.
- **Progress** is an even share of what is left, among the visits that cells can still pay for at the measured cost. So no forecast of message sizes has to be right.

## Churn

In the fault simulator, with each site offline 15% of the time in spells of a minute. A fifth of a cell then leaves during any visit, and a longer visit loses more.

| | A visit | Steps of the mean weight | Members in a step, of 32 |
| --- | --- | --- | --- |
| Calm, 50M, 64 sites | 96 s | 20 of 20 | 31.2 |
| Failed calls alone find who is gone (5M on a scaled link, 96 sites; 111 s when calm) | 255 s | 16.5 of 22 | 18.9 |
| Greetings find that, stand-ins get the change first and can step, and the grace is 30% for 50% (50M, 64 sites) | 208 s | 15.1 of 20 | 20.3 |

The settings differ, and the three changes were not measured apart. They gained less than we expected. Most of the time goes to members that must fetch two changes, or that lose a download to an outage of their own.
So a member that missed a visit now catches up between visits, which needs more than two cells to show. Going on with 70% of the model's changes, for 85%, would be quicker. We have not measured what stale parts cost in score.

At 600 sites and the real size, one run each:

| Weather | Commit | A visit, where 97 s are planned | Result |
| --- | --- | --- | --- |
| A third away for the merge's first 12 hours | 3cc9e42 | 117 s | Sealed at hour 57 with 587 of 612 passes. Later plans have 900 |
| 15% offline in spells of 30 minutes | 3a63a14 | 122 s | 266 steps in 270 visits. 900 would fit the time |
| In spells of 5 minutes | 3a63a14 | 143 s | 254 steps in 270 visits. About 880 would fit |
| In spells of a minute | 3a63a14 | 184 s | 211 steps in about 270 visits, and time allows about 680 visits of 900: a miss |

The last three are 12 laps, and their churn began after the average. Two runs with churn through the commit had not got past it after 30 minutes of processor time.
We blamed the fetchers, [wrongly](visits-in-a-hurry.md#a-wrong-diagnosis).

## What broke

Each was found by a tester or on real nodes, on the first day.

| What happened | Remedy |
| --- | --- |
| In the last lap, owners could not pay to pass their states on, so 20 visits were void and a part began again from a view | An owner keeps those bytes, and a cell declines when its richest member cannot pay |
| Every cell then declined while counting on its own visit: 1,500 empty visits | The end is tested after declining |
| The one cell with the result was lost after the fleet had dropped its states, and the average shipped | A second cell takes a copy before the visits end |
| The site that wrote the result had a full disk, or no bytes, and the fleet waited for ever | The richest writes it, and the last visit has an end, after which another cell tries |
| A site without a quorum answered greetings but could send no bulk: a visit took 14 hours | It says so, and a transfer has a limit of five visits |
| Every visit waited three minutes for broken trainers | A member is waited for once |
| The maker counted failed calls as copies, so the visits could end with one holder | Only copies count |
| One cell whose trainers never came back stopped the ring for 35 hours | It is skipped like a dark one |
| Two regions could not reach each other. A seventh of the steps were lost, and the manifest said 45 passes of 45 | States carry their steps, and passes are those of the mean weight |
| Every site kept the bytes to share the result within its cell, 7% of its visits | Three cells do |
