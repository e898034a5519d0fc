# Rare classes in whole passes, with the default metric (bug 123)

**Superseded** by [chosen rows](chosen-rows.md).

**Decision:** where one class has two thirds of the rows, up to half of each batch is of the others, and each part counts by its true share. The loss stays the plain one.

## The problem

An independent measure of the 2 points found a workload with 85% healthy rows within 1 point, but 7 short in balanced accuracy. Only the user's metric may weight classes, so the loss cannot change.
But a pass takes 2,048 of a site's rows. On `pumps` those hold about 50 of its 300 faults, and the faults make nearly all of the gradient. So most of a member's noise is the draw of its faults.

## What was tried

`pumps` with a quarter of its weights, makes and rows, at 600 sites. This is a copy of the step like `experiments/whole/size.py`, with 800 passes of 256 rows. Each figure is one run on seed 1.

| Rows of a pass | Balanced accuracy after a fifth | At the end | Accuracy |
| --- | --- | --- | --- |
| Each in turn | 30.3 | 95.80 | 99.86 |
| **Up to half are faults, at their true weight** | 58.4 | 96.99 | 99.92 |

More rows in a pass should do the same, but `pumps` would need six times the arithmetic. That was not run. The independent workload was not available.

## Where it is off

The two parts go through the model apart, which is exact only if each row's loss is its own. So it is off for a task's own loss, a loop, BatchNorm, and a run from a parent, whose keeper counts the classes of its batches.
It also needs rows in tensors or from `read_rows`, since it reads every label once. Sketched passes and flags do not have it.

An independent test found that the first version missed a model that centres its batch by hand: it scored 93.2 for 97.4. A few rows are now tried together and apart first.

**Test.** `test_strata.py`, since removed. **Cost.** One more read of a site's rows, 8 bytes a row for their numbers, and two calls of the model for each batch.
