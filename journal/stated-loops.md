# A loop states its rows and its loss

## The problem

Up to 0.12.0 a loop's passes were computed by the loop itself. It got more batches after the cutoff, while skerry hid its gradients from its
optimizer, read its loss as the backward pass began, found its outputs by what it compared them with, tried its modules in two modes, counted
the different rows in its batches, and worked out which layers it had frozen for good. That was about 900 lines. It made every function between
the daemon's order and a gradient a generator, and it caused seven known issues. It was also a second, weaker copy of what a task gets: no balancing of
classes, no allowance for absent ones, no search for a bad row, and a seal on trained rows for any loader but one kind.

## The decision

A loop is turned into a task. Its rows are the loader's dataset with its `collate_fn`, and its loss is the task's or a stated function.
From there it runs the code of `skerry node`.

| Question | Options | Choice |
| --- | --- | --- |
| Where the weight comes from | `rows=`; the task's `site_data`; the loader | The loader. `rows=` could overstate, and `site_data` would load the rows twice. It comes after `join`, so a provisional number serves until then |
| Whether `loss=` stays | Only the task's loss; or a stated function too | It stays. It is called and never inspected, the documented sample used it, and the adapters need it |
| A loader in order | Keep its order; shuffle it | Shuffle it. In order, it fitted the last weather, and could give up only whole batches: half of its rows if it had two |
| A `WeightedRandomSampler` | Follow it in training only; in the passes too; refuse | Refuse. The first tunes the model on another mix in silence, and the second needs weights in both kinds of passes and in the seal |
| A layer that the loop has frozen | Hold it if most have; train it | Train it, and say so. A layer that nobody has moved still rests, since the average shows that |

## Checking the loss

A loop that gives no `loss` is taken to descend the task's. If it does not, the passes would tune the model on another loss, so that is checked.

| Comparison | Verdict |
| --- | --- |
| The two values, as before | Needs a watch on `backward`, and a sum, a scaler or accumulation changes the value but not the descent. At the start all classifiers' losses are near log K |
| `.grad` before the step | Holds earlier batches, clipping, and what keeping a parent's classes adds |
| The direction of what the backward pass adds, beside the task's on a private copy | Chosen. It is blind to scale, and leaves the live model's statistics alone |

The two must be within 0.03 radians, in float32 or under either autocast. Three batches in a row must differ. Checks come at batches 4, 12, 36 and so on,
since label smoothing has the plain gradient's direction while the outputs are still flat. After 64 steps a difference only warns: a refusal then
would cost an unattended fleet its run, as it would a run that an earlier release began. `tests/trainer/test_stated_loops.py` has eight loops
that pass, with the same weights to the bit as without the check, and six that are refused.

A loop that adds up losses over several batches before one backward pass cannot be compared, and is told so.

Of 18 further loops that descend the task's loss, with transformers, LSTMs, sparse tables, compiling and `Standardized`, one was refused wrongly.
It drew a random number before its forward pass, so its dropout differed from the copy's. The line `loss="task"` mends that.

## On real nodes

Eight states of a valve over 24 sensors, with mostly two at each site, on seed 5 and crowded cores. The shipped file is scored on fresh rows, where a task reaches 93.8.
The kills strike one site at its first checkpoint, and another 3 s into the passes.

| Loop | Passes | No fault | Two kills |
| --- | --- | --- | --- |
| Plain, with a loader that is sorted by class, at 4 sites | Sketched | 93.4 | 93.1 |
| Lightning, at 8 sites | Whole | 91.3 and 90.8. On 0.12.0, 90.9 | 93.5 |

Why whole passes gain so little there without a fault, in either release, is not known.

## A task's stream

A task's `IterableDataset` had a second path through training, both kinds of passes and the seal: batches shuffled within 256 MB, a test of whether it
begins alike, and a sample of trained rows in place of withheld ones. A log that was large, slow or could be read only once still fitted its last weather,
with an R² of 83 for 100. The shuffling is kept in `experiments/structure/stream_order.py`.

| Option | Verdict |
| --- | --- |
| Refuse every stream | Simplest, but it breaks small ones that worked |
| Copy it to disk | Any size, but a stream has no identity to cache by, so every start and every `plan` would write all of it again |
| Read it once into memory, up to 2 GB, and refuse the rest | Chosen. That was already the limit for shuffling it whole |

A task with a `collate` is refused too, since one that takes differences between neighbouring rows would be wrong in silence once they are shuffled.

## What went wrong on the way

- The first listing of a stream lost rows in silence. One that drew 512 of its 30,000 rows for each reading trained on those alone, and scored 63 for 77. So a second
  reading must begin with rows of the first. Rows are copied too, since a stream may fill one buffer again and again.
- A stated loss that scaled its inputs got only a warning, while the seal judged by the unscaled rows: it reported 39.5 for a model of 90. It is now refused unless the task has a contract.
- Counting the labelled rows by a trial of the loss called Lightning's `training_step` once more before training, which its module noticed. A stated loss is not tried.
- A first version drew rows with `randperm`. A test of a wild cell under SGD then failed, and it turned out to fail on 0.12.0 too, in 2 orders of 12: each visit of
  the cell moves the measured scales. That is now a known issue. The draws use torch's `RandomSampler`, so that a shuffled loader keeps the order that it had in a checkpoint of 0.12.0.

## What is still watched

Whether two optimizers follow different losses, which turns gossip's momentum off; and writes to the weights, which can only refuse or warn.
