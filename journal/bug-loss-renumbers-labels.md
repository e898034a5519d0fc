# An absent class was forgotten if the loss renumbered the labels

**Found by** a tester of next month's run. States were numbered 1 to 8, and the loss was `cross_entropy(model(x), y - 1)`. A state without rows fell from a recall of 92 to 0, and nothing said so.

**Cause.** Keeping took a batch's labels for the numbers of outputs. So the absent output seemed to have rows, and another was kept.

**Fix.** The loss's own gradient says which output it takes for a row's truth. A hook on the model's outputs reads that, and changes no value. A label counts as renumbered once the loss has pushed up one other output, which was also the model's answer, in 8 rows and 4 batches.
If that label is itself the number of an output, all labels are read by the gradient, the counts start again, and the parent's record of shares, which has the same mistake, is left aside. A code beyond the outputs, such as 101, is looked up by itself.

| Recall of the absent class | Parent | Before | Now |
| --- | --- | --- | --- |
| The tester's four real nodes | 91 | 0 | 95 |
| One site, labels from 1 and smoothed | 98 | 0 | Over 93 |

**Options.** Comparing the parent's answers with the labels needs no hook, but a parent whose head was trained for other classes looks the same, so it could only have warned.
Two first rules failed on sound labels. Agreement of 90% among confirmed rows fired for a loss that mixes rows. Counting every push of a label's own output against it missed a loss that also smooths, which pushes all unlikely outputs alike.

**Neighbours.** 51 short runs ended with the same bits as before. They had a sound parent, an untrained one and one for other classes, with weighted, smoothed, focal, hinge, ordinal and squared losses, mixup, three values of `ignore_index`, and flags.

**Cost.** Each step of a classifier with a parent reads up to 1,024 labels on the host. After each start, a few batches are still counted by their raw labels.

**Still open.** Flags that the loss turns over are not followed (98 to 25 at one site). Nor, by the code, are reordered one-hot columns, or a model whose calls are compiled, where hooks note nothing.

**Tests:** `tests/learning/test_retention_of_labels.py`.
