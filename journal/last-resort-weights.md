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
