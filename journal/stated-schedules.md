# A schedule's length is stated, and never looked for

## The problem

A site's number of batches depends on its machine, so a schedule has to follow the run's progress, and for that it needs a length.
Up to 0.12.0 skerry looked for one: it called a `LambdaLR`'s function, or a copy of the user's class, at up to 560,000 steps, and took a
zero, a floor or an exception for the end. That was 385 lines, mended several times, and five known issues. The last mend added three faults.
Each was seen in a fleet of four, scored on fresh rows:

| Scheduler | What the search did | Accuracy | Right |
| --- | --- | --- | --- |
| An inverse root with a floor of 1e-6 | Took the floor, at step 800 million, for the end | 15 | 89 |
| A warm-up that then holds, with `total_steps` | Took the length for a warm-up's, and dropped it | 37 | 87 |
| Noam's, in NumPy, on six groups | Searched for longer than the run trained | No model | 87 |

With the printed line added, the same three fleets score 88.2, 81.7 and 86.5, on crowded cores. The second holds its peak rate to the end, as it is written to.

## Options

| Option | Verdict |
| --- | --- |
| Mend the search again | No. A floor at the end and a floor that is never meant to be reached are the same function |
| Step every unknown scheduler once an update | Silent and wrong for a function that is written for 100 epochs or for 500,000 batches |
| Believe an attribute named `total_steps` or `T_max` | It can be a warm-up's or a cycle's. The refusal offers it, and the user confirms it |
| A stated length, or a refusal | Chosen |

## How the loop's calls are ignored

The earlier code let the loop step, and then undid it from a shallow copy. That fails for a class that keeps a list or another object.
An attribute `step` on the scheduler would enter its `state_dict`, and a subclass made at run time cannot be pickled. So the class's `step` is
wrapped while the run lasts, and does nothing for the schedulers that the run holds.

## Restarts

torch's schedulers stay in the checkpoint, which keeps the cuts of a plateau and the groups that were added. One with a `step` of its own
has no place that others can read, so it is left out, and a restart takes its steps again. A scheduler that is restored far ahead of the run, because
its length was mended or an earlier release had found another, goes back to its start and is stepped to its place.

## The adapters

The trainer's limit is the length. A first version took it for all schedulers, but `StepLR` under `max_epochs=1000` with early stopping would then have
spent its rate in the run's first hundredth. torch's own formulas without a length have no end, so they keep their pace. A first version also broke
a function that reads `trainer.global_step`. It now finds the counts that belong to its step, which holds after a restart too.

## What a wrong length does

A negative rate stops the site. So does one that stays under a thousandth of its peak from the run's first sixteenth, and the message has a better length.
Later in the first half, that is only a warning. A length that is too short is not noticed.

The first refusal printed the site's 2,048 updates for every scheduler. For `StepLR(optimizer, 1, 0.7)`, which is meant for epochs, that line left the average
at chance: 2.9 for 65.2. For torch's two geometric decays it now prints the step at which the rate reaches a thousandth, if that comes sooner.

## SIGTERM

`join` used to leave the signal to any handler that it found. The `Trainer` sets one with `enable_jit_checkpoint=True`, which only asks its loop to
stop, and the adapter lets nothing stop that loop. So the site ran on. Refusing that option would have mended one case. Now skerry's handler always comes
first and calls the other, and it takes the signal back before each batch, since a callback may set a handler at any time.
