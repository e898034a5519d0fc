# A user's own loop

**Decision:** `join` takes a loss, and then runs the passes itself. A loop that gives none is followed through public hooks
only: one pre-hook and one post-hook on optimizers, and a `TorchFunctionMode` while it holds a batch of the passes.

Figures are single runs on 4 real sites, of an 8-class MLP whose centralized score is 80.4 and whose plain average scores 79.

## What was wrong

Six loops, written as new users would, each broke one guess.

| Loop | What happened | Cause | Now |
| --- | --- | --- | --- |
| An optimizer that wraps another | Moved by 0.33 rates, with 3 batches an update | The hook fired for both, and divided twice | 1.0 |
| SAM with a closure | No pass had a batch | The two were taken for a GAN's | 81.8 |
| `ChainedScheduler` | The rate never fell | Each part's undoing undid the other | Falls from 1e-3 to 0 |
| Validation by `run.steps` | Left after 5 batches of the passes | The count stood still on a multiple of 128 | Leaves after 385, by its own rule; 81.2 |
| Clamped weights | A third were negative | The passes shipped their own copy | None; 81.8 |
| PyTorch 2.6 | Died at the cutoff | A private class took other arguments | The loop tests pass on 2.6.0 and 2.13 |

## Reading the loss

| Option | Why not |
| --- | --- |
| Patching `torch.autograd.backward` and `GradScaler.scale`, as before | It changes PyTorch for every thread and library |
| `record_loss` | Optional, and often called only now and then |
| Requiring `loss` | It breaks every released loop |
| **A `TorchFunctionMode`** | Chosen. It costs a Python call for each operation, but only in the passes |

The mode sees a `GradScaler` as a product of the loss and a constant tensor, and keeps the loss from before it. It also sees
`torch.autograd.grad`, which the patch had missed.

A loop that leaves at its own step count used to get no passes at all: 79.0, against 81.1 with `loss`. The task's loss can stand
in (81.2), but may not be the loop's. So the two are compared on batches 27, 81, 243 and so on, and the last comparison decides. One
comparison at the start would not do: an untrained model has the same loss with and without label smoothing.

## Optimizers

Gradients are hidden from the innermost optimizer, not the outermost. SAM needs them to climb, and its inner step then gets the
mean of SAM's own gradients. A wrapper is known by holding another optimizer, which works at its first step and after a restart.
We also considered real steps at a rate of 0. That needs no hiding, but schedule-free optimizers still move, and Adam's state
would learn from withheld rows.

## Open forward passes

Weights must not change between a forward pass and its backward pass, or autograd raises. That was detected by private reference
counts, and got round by a private version counter. No public hook tells the same: saved-tensor hooks slow every operation and
forbid `torch.func`. So a loop that has not stepped since its last batch is simply given the next at once, and all weights are written
through `.data`. Only a loop that steps *before* each forward pass now meets a change, which makes one batch's gradient slightly stale.

## Constraints

| Option | Why not |
| --- | --- |
| Freeze the constrained tensors | It gives up most of the passes |
| Learn each tensor's bounds, and clamp in the shared step | Only boxes |
| Read the loop's weights back into the shared ones | A site that replays a turn runs no loop, and would end elsewhere |
| **Constrain where gradients are taken, and at each hand-over** | Chosen. It is lazy projection, and the shared weights stay a function of the totals |

Not every change between steps is a constraint. Lookahead and a hand-written SGD also move weights, and would drag a candidate
towards the last model that they saw. A constraint gives the same result twice from the same weights, so each tensor is tried twice and
is restored if the results differ. The seal scores the bytes that ship, and a site refuses them if its loop would move any tensor by 1% of
its norm more than it would move the average's.

Unseen: a constraint that binds only in batches that are not measured (one in 64 is, after the first 64), if the loop gives a `loss` or leaves
early; and one inside a custom optimizer's `step`, if it gives a `loss`.

## Schedulers

All of a loop's schedulers are undone together, and only the outermost are stepped again. Undoing also lost whatever else changed the
rate in that batch, such as `ReduceLROnPlateau` beside a warm-up. Taking the same steps a second time shows that factor, which is kept.

## Other loops that were tried

| Loop | Score | Loop | Score |
| --- | --- | --- | --- |
| With `loss` | 81.2 | Lightning's `Trainer`, on PyTorch 2.6 | 81.7 |
| `GradScaler`, autocast and clipping | 81.3 | Closures, with a batch fetched ahead | 81.5 |
| Accumulating three batches | 81.6 | Epochs of 100 batches | 81.6 |
| A moving average, and `ReduceLROnPlateau` | 81.4 | Lookahead by hand | 81.2 |
| SGD by hand | 81.4 | `torch.autograd.grad` | 81.1 |
| Rows of unit norm, which end at 0.993 to 1.008 | 81.6 | A mask, whose zeros end below 0.003 | 81.5 |

A GAN gets no passes, and its covariance is off by 1.45, where centralized runs give 1 to 2.
