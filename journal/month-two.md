# The second month

Tried as an operator would, the first run worked and the second needed hand work. A site without the parent model exited and looked merely down. Last month's observer was told to
install another version. A retired site's key went on working, and each run left about 13 model sizes on every disk.

## A site that lacks the parent

| Option | Verdict |
| --- | --- |
| Put the parent in every bundle | Not built. It is 200 MB for each of 600 sites, over the metered link, to help a few |
| Rebuild it from the earlier run's sum and correction, as a latecomer does | Not built. Fewer bytes, but it needs that run's plan and initial weights, which a new site lacks, and `init_from` may be any file |
| **Pull the file, each part from another neighbour** | Shipped (`daemon/parent.py`). Among 50 neighbours it costs each a fiftieth of a model. Among three it costs a third each, first out of gossip's bytes |

The site asks for one part at a time, so on a link of 1.2 s it should use about two thirds of its rate. That was not timed. If no neighbour can send the file, the site stays up,
votes, and says why in its status.

## A retired key

We first thought of raising the key's generation when its row disappears. But a pilot fleet file with a few of the sites shares its authority with the whole fleet, and provisioning it would
have retired all the others in mid-run. So nothing is recorded: a name that is not in the present roster is refused, and its tunnel key is blocked.

The first version told any unknown name that its key was retired, upon which a node exits for good. A site that is new in this run, and dials a neighbour that is still in the last, is such
a name. The design review caught that. Only a caller from an earlier run is told so now.

## Tried again, on real nodes

`tests/ops/test_second_month.py` runs a first month on four separately started nodes. For the second it retires one site, adds one that lacks the parent, lists one that never starts, and
gives the task a new sensor and a new class. `tests/ops/test_whole_job.py` has last month's observer, and a user's own loop that lacks the parent.

| What | Result |
| --- | --- |
| The new site | Got the parent from its neighbours, contributed, and spent 27% of its budget |
| The grown task | `plan` named the three tensors whose ends start anew. Withheld accuracy was 94.7 |
| `verify`, with the excluded site offline | Passed promises 1, 2 and 4, and the budget. Steps and accuracy need records that `fetch` never brings |
| The retired site | Exits with 2, and says that it has left the roster |
| Warnings | No "Raise the budget". But `status` said **"the trainer was killed"** of a healthy site |

That last was a race, seen at 3 of the 14 nodes whose logs we read. A site that has the final model ends its trainer, which since the seal came last may still be waiting in the state
`aligning`. The daemon took its own kill for a failure. A trainer that leaves after the final model is now `done`.

The drift warning is off wherever a run aligns, since the passes mend drift. Thinning six runs is tested on real folders, but without running nodes.

## Old runs

Deleting is the only way to bound a disk, and the risk is a model that nobody fetched. The last run stays whole, for its latecomers and its observer. The last three keep their final
model, and the parent is always kept. Unfinished runs among those three keep their checkpoints, for a salvage.
