# One folder a site, run after run

## The problem

Nobody visits a site. A bundle gets there by a file copy, which may be repeated, may be the wrong site's, or may land on
a run in progress. Meanwhile the folder holds what the promises rest on: votes, the byte meter and other sites' saved
contributions. And the next run needs this run's model, or its checkpoints, without sending them again.

## Options

These were weighed by what each operator's mistake does. There was nothing to time.

| Option | Next month | A changed plan copied over a live run | Outcome |
| --- | --- | --- | --- |
| A new folder for each run | Edit the systemd unit on 600 machines, and say where the old model is | Must be detected anyway | Lost |
| `provision` clears the folder | The parent model is gone | Resets the meter and drops saved copies | Lost |
| **The site sets the old run aside when it starts** | Copy and restart | Refused, unless the run has a new name | Chosen |

`provision` writes only its own files. The site records which run, plan and site its state belongs to. A new name moves
the state to `earlier/NAME/`; the same name with another plan, another site's bundle, or a return to an earlier name is
refused. The cost is that even a failed trial run needs a new name.

The parent model is found by the digest of its file, which is the same at every site. An earlier version also searched
neighbouring folders. That let sites on one machine borrow each other's copy, which would have hidden a missing one in
tests, so it went.

## The same plan twice

A fixed start time in the starter project is in the past by the time that anyone runs it, and "now" would give another plan at
each `provision`, so that replacing one site's key would split the fleet. So a delay such as "in 1 min" is fixed the first time that
a run's name is provisioned, and recorded beside the authority's key. The first version ignored a later change of the delay
itself; the record now holds the delay too.

Addresses, keys and the task's code are kept out of the plan, so they can be mended during a run.

## A task's files

Copying the task's folder would take along data, virtual environments and the authority's key. Asking for a list breaks
the common case of one helper module. So `modulefinder` follows the task's imports, and `files` lists the rest. With
`files = ["*"]` and a second output folder, the first version would have copied every site's key to every site; files under a
bundle or an authority are now skipped wherever they lie.

## Salvage

| Option | Why not |
| --- | --- |
| Let the operator exclude the missing contribution | It breaks promise 2 in the run that made it, and a site that returns later may finish with another model |
| Pull all checkpoints ashore and average them | 200 MB from each site against about 420 MB for a merge, but unmetered, and the sites must then get the result back |
| Start each site's new run from its own checkpoint as the base | Contributions are changes from one shared base, so they could not be added |
| **A new run with the old base, and no training** | Chosen. Each last checkpoint is already a valid contribution, and no protocol changes |

`tests/ops/test_whole_job.py` stalls a merge, replaces a machine, salvages the run, and checks that the new manifest has
each survivor's checkpointed steps and that the stuck run has no final model.
