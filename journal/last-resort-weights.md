# Weights with a flaw are a last resort

**State: current.** It replaces the rule of [an earlier mend](bug-sites-that-never-met-cannot-be-salvaged.md).

## The problem

A site excluded itself if no peer had judged its raw readings, or if it had not caught up. That is right beside sites with sound weights. If every site is in
that state, there is no model. A salvage lifted the first doubt only if the stuck run's log had a manifest without contributors, and a stuck run seldom has
a manifest. Four sites that were cut off from the start, and stopped after the cutoff, were salvaged into nothing, where their checkpoints give 96.6.

The cause is that a site answered a question about the fleet from its own disk.

## Options

| Option | Verdict |
| --- | --- |
| A salvage always lifts the doubt | One unjudged site in a wrong unit would spoil the average of 599 sound ones |
| An option of `salvage` | The operator cannot know better than the sites, and the first run would still end without a model |
| Contribute all, and let the average skip flawed contributions if there is a sound one | That drops saved contributions, against promise 2 |
| Ask only the site's own cell | A region that was dark from the start would contribute beside sound cells |
| **Ask all neighbours, and contribute only if none has better weights** | Chosen |

A site's neighbours are its cell and a site of each other cell. Flaws are ranked from the least: no step on [the run's task](one-task.md), unjudged readings, and being behind.
The best rank that is present contributes, so a run in which any site has usable weights has a contributor. Readings that were refused as far from the fleet's never contribute.

Only a site with a flaw asks, and it asks its cell first, so a run without faults sends nothing more than a byte in each decision. The site waits for a silent
neighbour as long as a cell would, and only while it has a quorum. If the only better sites stay away for longer, flawed weights can end up beside theirs.
The manifest marks each such contributor, and `verify` names them.

The rule is the same in a salvage and in any other run. So sites that first meet after the cutoff now make a model, and need no salvage.

## What a second look on real nodes changed

These are single runs of a regression at five sites. Their twin without faults scores an R² of 99.8 on fresh rows.

| The run | At first | Now |
| --- | --- | --- |
| A comment was added to the task. One site got it before the cutoff, and the others just after | The average was that one site's model. The others gave way to it | Weights from before a mend give way only to most of their neighbours |
| A site was cut off, missed a change of the target, and froze before it heard | Its weights went in, and the seal then kept the average for its sake: 96.9 | It compares again before it proposes its contribution, and is excluded |
| No site met another, and one had a wrong unit | 88.2, and `verify` passed with a note | The same model, and `verify` fails. The site's own rows cannot show the fault |

Unjudged readings first ranked above an earlier task. After a late mend all sites then had the same flaw, so the simulator let an unjudged site in beside sound ones.

## Silence is no answer

The first rule waited for a silent neighbour for one grace period. If the only sound site of eight was down for longer, its cell excluded it, and seven flawed sites made the
average. It also asked one site of each other cell about that site alone, so a sound site in another seat went unseen.

| Option | Verdict |
| --- | --- |
| Wait until the run's deadline | A timer still chooses the model |
| Ask every site of the fleet | Each flawed site would pay for 600 handshakes |
| Read the other cells' decisions | Two cells of flawed sites would wait for each other |
| **Any member answers for its whole cell, once all have answered or are excluded. A flawed member vetoes the exclusion of a member that it has not heard** | Chosen |

The veto lasts only while the site knows of no better weights anywhere, so a fleet with one sound site in reach never waits. Otherwise only the operator knows whether the silent
site will return. `finish` lifts the veto, and so does a salvage without that site. Questions are repeated ever less often, so a wait of days costs few bytes.

At first a cell in which no member that answers had any weights had nobody to veto. That was [bug 150](bug-150-wrong-sites-excluded.md).

## Untrained sites

A site whose trainer failed at 12% of the run cost the average of four sites up to 10 points, and [leaving it out](hardly-trained-sites.md) won 9.8 of them back. That entry
rejected exclusion for two reasons. Steps say little about a site that took its peers' model, and age says little about one that trained while cut off. The larger of the two is low only if
neither has happened, so each checkpoint now records that as its `training`. The other reason was that the outcome hung on a timeout, which the rule below does without.

A site gives way if most other members of its cell have had over 1.5 times its training, and 5 points of the plan more. I began with twice, since the old table had a cost of 0.6 points at the halfway mark. On `flags` with seed 1, its worst case, that cost is 3.6.
A site that stops at 64%, which is the earliest that still counts, costs 2.2 points on that seed and 1.1 on seed 2.
The 5 points keep an early `finish` from excluding sites that merely started last. Only a site with under two thirds of the planned training asks anybody.

| Option | Verdict |
| --- | --- |
| A fixed share of the plan | After an outage of the whole fleet, sites just under it would give way to sites just over it |
| Give way to any better site | A lone survivor of an outage would be the whole model, and it may know only its own classes |
| **Give way to most of the cell** | Chosen. A member that stays silent is excluded in the usual way, which settles the count |

Weights from before a mend now follow the same rule, and no longer ask other cells. If a lone survivor is averaged with sites that have hardly trained, and no passes follow, `verify` fails.
