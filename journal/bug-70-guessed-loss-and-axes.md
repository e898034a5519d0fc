# The loss and the axes were guessed

**Found by** an independent test of the clients, at edf8ae2.

**How it showed.** With status 0 each time: `loss_fn = F.l1_loss` trained on squared error. An output of (3, 24) was
trained against targets of (24, 3), for an R² of 1.3. With 12 classes and 12 readings, time was taken for the classes.
Sigmoids joined by `cat` got a second sigmoid. A last batch of one row counted as much as 256 in a score.

**Cause.** Each place took the likeliest reading of what it saw, and said nothing.

**Fix.** Outputs must have the targets' shape, but for axes of length 1. Where two axes could hold the classes, other
rows or the task's own loss must show which, by liking right answers best along it. Outputs are chances if every way
back through their graph meets a sigmoid after steps that keep a range. They are logits if no sigmoid follows the last
layer. Anything else is refused with the one line that settles it, or is scored by the task's own loss. A name that the
task's file assigned is checked for near misses even if its value is torch's. Batches count by their rows.

**Tests.** `tests/tasks/test_outputs.py`, `test_what_cannot_train_as_meant_is_refused`.

**Cost.** A flat output for a shaped target now needs an `unflatten`, and a square output with its classes last needs a
`loss`. Both were right by luck. A square output that is transposed [cannot be seen by its shape](bug-square-and-transposed.md).

**What a second independent test found.** With the advised `nn.BCELoss()`, a site without faults still took
chances for logits and reported 0%. The task's loss now settles it at every site
(`test_the_tasks_loss_settles_chances_or_logits_at_every_site`).
