# Bad rows, rollbacks, and loops that keep a graph open

Each of these exited with 0 in release 0.2.1, or failed in a way that no restart mended. Figures are from four real
sites with a small classifier, for which centralized training gives 93 to 94.

| Trouble | 0.2.1 | Now | What changed |
| --- | --- | --- | --- |
| NaN in 15% of rows | 22 | 93.6 | Rows are left out one by one |
| One unreadable row in 12,000 | 70 | 94.2 | The same |
| One NaN batch, with a second optimizer | 63 to 67 | 93.3 | A rollback restores `extra` |
| Losses summed over four batches | A crash | 93.0 | Gossip waits for the backward pass |

## Skip rows, not batches

With 15% of rows bad, 99.4% of batches of 32 are bad, so counting skipped batches would only have reported the failure.
Rows are screened where batches are made, so the baseline, scoring and aligning get the same rows without knowing it.

Some models take NaN on purpose, through a mask. So the first row with a gap in some place is tried on a spare model,
and its verdict holds for all such rows. A row that is finite but gives a NaN loss is found by trying the batch's rows
in pairs of copies, since BatchNorm refuses one row. Buffers are put back after every try: without that, one NaN reaches
the running statistics and costs a rollback. If all rows of a batch fail, the weights are checked, not the rows blamed.

A user's own loop has no rows that skerry can see. Its first bad batch costs a rollback, and from then on each gradient
is checked. Checking from the start would make every GPU wait at every step, for a fault that most sites never have.

## Knowing that a forward pass is open

| Way | Why not |
| --- | --- |
| Gossip only after a batch in which the optimizer stepped | A loop that steps first and then runs its next forward pass is never safe there |
| Gossip inside the optimizer's step | A generator's graph is open while its critic steps |
| Forward hooks | They miss `model.encoder(x)`, stay on copies of the model, and break compiled graphs |
| `saved_tensors_hooks` | They switch off `torch.func`, and autograd's own check of versions |
| The weights' C++ reference counts | Chosen. Autograd holds one for as long as it needs a weight |

Only the last was built. The count is a private call, though `torch.utils.swap_tensors` rests on it, and a test covers
it with and without `torch.compile`. A loop that is never safe between batches waits just after its optimizer's step.

Aligning then broke the same loops again, because it must move the weights whatever is open. There the open pass is
allowed to finish, by putting the weights' versions back, and its gradient is thrown away.

## What an error may say

`float(cell)` puts the cell in its message, and the status goes to the observer. Cutting out quoted text would miss
`f"bad row {row}"`. So the text leaves the site only if it is a constant of the code that raised it, which no row can be.
