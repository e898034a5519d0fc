# Splitting a site into a daemon and a trainer

A keeper must outlive the user's code, and gossip needs the live weights. So the daemon has the network and the disk,
the trainer has torch, and a Unix socket joins them. Figures are from one 32-core machine that other jobs kept at a load
of 80 to 270, so wall times are rough and processor times are the ones to trust.

## Gossip between steps, on the user's thread

A gossip thread in the trainer would answer sooner, but it would read and move weights during a step, and no checkpoint
would be consistent. That was not built. `run.batches` takes turns between two batches instead. Steps are paced by the
clock, so a trainer is usually idle there anyway. The price is that a turn can wait for one step, so every timeout on a
trainer is ten seconds or more plus three of its steps.

The daemon always contributes a checkpoint from the disk, even from a healthy trainer, which writes a last one without
the optimizer. So the path that a crashed trainer needs runs in every merge.

## Checkpoints

`python -m experiments.training.checkpoint_stall`, for 50M parameters with AdamW (600 MB), three tries:

| Way | Training waits | In the background |
| --- | --- | --- |
| `torch.save` and fsync in place | 2.33, 0.95, 0.95 s | |
| **Copy, then hash, write and sync in a thread** | 0.39, 1.02, 1.65 s | 2.3 to 3.2 s |

The expected gain did not show on this disk, which syncs 600 MB in a second: the copy's page faults cost as much. The
thread stays, because the copy's cost does not depend on the disk, and 600 MB take 30 s at 20 MB/s. A pickle was never an
option, since the daemon reads checkpoints without torch. Buffers kept for reuse would avoid the page faults, but would
hold 600 MB all the time to save a second in ten minutes.

## What it costs at the real size

`python -m benchmarks.overhead`: 50M parameters, flat out on one thread, the default optimizer, and the first version of
the gossip arithmetic. The overhead is the processor time of everything but the steps, daemon included, over that of the
steps. One run each:

| Run | Exchanges | Checkpoints | Overhead | Of which the daemon | The daemon's peak, in the merge |
| --- | --- | --- | --- | --- | --- |
| 10 minutes at the 72-hour plan's rates | 3 | 1 | 2.85% | 0.10% | 1,291 MB |
| 90 s with `--harsher 10` | 4 | 1 | 14.8% | 0.29% | 1,344 MB |
| 18 s, twice, each with one exchange that the cutoff ended | 0 | 0 | 4.4%, 5.6% | 0.18% | 1,210 MB, 1,174 MB |

So the 5% holds at the planned rates, but a run ten times shorter with the same gossip budget would miss it if it
trained flat out. Routine checks of the weights are held to 0.5% of the time, and checkpoints' copies to 1%, by spacing
them by what they last cost. Only the last run had the leaner encoder.

## Resuming a user's loop

A `DataLoader` has no position to save. Its pass is started again from the random state that it first began with, and
the used batches are discarded. That is exact for shuffling and for random augmentation, and costs one pass of reading at
worst. The task runner avoids it by passing a function of the batch number.

An optimizer does not know its schedulers. Asking users to name them would work, but a forgotten one would restart its
schedule silently after the first crash. So `join` finds them among the live objects, once.

## Memory of a rehearsing site

A thousand sites must fit in 64 GB. Private memory of one site of `skerry local`, while it trains the 1M-parameter model
without gossip and checkpoints every 2 s, sampled ten times a second:

| Change | Mean | Most |
| --- | --- | --- |
| None | 67 MB | 89 MB |
| glibc without fast bins | 65 MB | 92 MB |
| And without its thread cache | 64 MB | 90 MB |
| Every block over 1 MB mapped on its own (2 ms more a step) | 57 MB | 81 MB |
| A checkpoint only every 30 s | 45 MB | 50 MB |
| **Checkpoints every 2 s, and the leak fixed** | 49 MB | 56 MB |

Gossip's temporaries were the first suspect, and heap fragmentation the second. Both were wrong. The code that flattened
an optimizer's state was a recursive closure, which is a reference cycle, so each checkpoint's copy lived until the next
full collection. With gossip the site now holds 50 MB (55 at most), and about 30 MB after the cutoff.

## Starting the daemon

Importing the daemon took 1.5 s of processor time, of which 1.1 s was `ml_dtypes` 0.7.0. Version 0.6.0 takes 0.03 s,
hence the upper bound in `pyproject.toml`.

## Catching up

A site that was behind first asked one random neighbour at a time, and doubled its pause after each failure. In a
nine-site run where five of its eight neighbours had nothing to give, it had not caught up after 9 s and was excluded. It
now pauses only after a whole pass over its neighbours, and caught up in 0.4 s in the same test.
