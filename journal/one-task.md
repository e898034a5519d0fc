# One run has one task

**State: current.**

## The problem

Sites compared only the plan and the model's layout. When a task's target was changed and only two sites of five got the new bundle, the fleet trained on
both versions. The shipped model had an R² of 48 by the new task, where 100 was right, and `doctor` and `verify` passed. The manual also told operators
to mend the task one site at a time, so this was easy to bring about. Mending had to stay possible: a run takes three days.

## Which version is the run's

| Option | Verdict |
| --- | --- |
| Put the digest into the plan | Any mend would be a new run |
| Sites with different digests refuse each other's connections | A stale site could not vote, keep copies or be told. A slow rollout would cost cells their quorums, and saved contributions their keepers |
| The majority's version | It depends on who is present, and the first updated site would be the stale one |
| A signed order from the observer | The run must not need the observer, and a forgotten order leaves the fault as it was |
| **The version that was provisioned last** | Chosen. Taking the greater of two numbers gives the same answer in any order, after any partition |

`provision` numbers each writing of the bundles, and a site compares digests. So undoing an edit needs new bundles only where the edit had arrived.
I had planned to sign the number. That adds nothing, since it travels only between sites that have proved their keys, and sites do not lie.

A plain counter fails when `authority/` comes from a backup: the next mend would get a number that the fleet has already passed, and would count as stale
for ever. So the number is the greatest of the last recorded one plus 1, that in the observer's bundle plus 1, and the Unix time. It is wrong only if both
records are lost and the operator's clock has gone back too. `doctor` then names the difference. A bundle of an earlier release counts with its time of writing.

The newest version is a field of the standing that neighbours trade at each start and return, which adds about 20 bytes and no call. The TLS greeting was
the other place for it. That would leave no moment between meeting and knowing, but the simulator could not test it. Instead the two places where such a
moment could matter carry the digest themselves: the opening of a gossip exchange, and the seal's request for scores. A gradient does not, so one that was
computed just before the news arrived can still count, like the passes before it.

## What a stale site does

All that a site computes from its rows passes from its trainer to its daemon. So the daemon sends away a trainer whose version is not the run's, and
the passes and the seal treat the site like any other without a trainer. Letting a stale site train on alone would save time in a harmless mend,
but that work would enter the model once the site was updated.

The daemon looks at its bundle every two seconds. Otherwise a trainer with old code could read a new data file, and one trainer that crashed and came
back with the new code would stop the whole fleet until every node was restarted. A file that was edited by hand, or a copy that is half done, counts as no version.
`provision` writes Python files with Unix line endings, so a checkout that changes them is no mend.

At the cutoff, my first thought was that a stale site should exclude itself. A mend that had reached 10 sites of 600 would then make a model of those 10.
So it waits until half of its cell has stored, as a cell does for a slow member. While most of a cell is stale, the merge waits and `status` says why.

## Work from before the mend

Discarding it would make the mend of a typing error cost the run, and a new name already does that. So it is kept, and each checkpoint counts its steps on
earlier versions. A site with no step on the run's version [gives way](last-resort-weights.md) if most of its neighbours have some. A stored contribution is never dropped,
and the manifest is computed from the decisions, so it shows a mixture whatever any site knew.

I first let `verify` pass any mended run whose correction had been judged by the new version. Real nodes showed that this was wrong. These are single runs
of the regression above, with its target changed:

| The mend | R² by the new task | `verify` |
| --- | --- | --- |
| Before the start, at 2 sites of 5, and never at the rest | No model. The merge waits and names the three | |
| Halfway through training at 2 sites of 5, and 15 s after the cutoff at the rest | 100.0 | Passes |
| After 34 of 43 whole passes, at 1 site of 8, and 20 s later at the rest | 6.1 | Passed under the first rule, with a true withheld score of 9.7. Now fails |

skerry cannot know whether an edit changes what is learned. So after a late mend `verify` fails, until the operator states with `--mended` that it did not.
At first, passes on the new version excused any amount of earlier training. A changed target just before the cutoff then shipped an R² of 97.7 for 99.7, and passed.
A changed comment gives the fleet the same digests, steps and passes, and needs no action. So passes no longer excuse a run that did most of its training before the mend.

## What is left

- A loop that `files` does not list may differ between sites on purpose, as by the path of its bundle. That gives a warning, and no failure.
- A rehearsal runs the task where it lies, and has no version.

## Two gaps that were closed later

`target_range` was left out of the version at first, so that it could be added at one site. The other sites then went on training on the rows that it leaves out. It is now in the digest, if it is set.

A loop that imported the task, and got a new bundle before it called `join`, passed for the new version. Python keeps no copy of what it has loaded. Cached bytecode may be missing or rewritten, and a
hook would miss what was imported before skerry. So `join` refuses a program if one of the task's modules that it has loaded was written after the program began. A needless refusal costs one restart.
