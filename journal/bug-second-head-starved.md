# The one constant stopped a second head from learning

**Found by** an independent test of the fix of [bug 159](bug-159-loss-scaled-as-a-square.md), which caused it.

**How it showed.** A model had one head for power and another for faults, with the loss `mse + bce`. The faults scored 71 with power in W,
and 65 with power in kW and weight decay. The plain program scores 99.5. `verify` passed.

**Cause.** The whole gradient was divided by the squared spread. The fault head's had been of the right size, and fell below weight
decay and the optimizer's epsilon.

**Fix.** Autograd's graph shows which weights feed only last layers without a scale, or only a wrapper's later outputs. These keep
their plain gradient. Each weight still gets all terms in the proportion that the loss gives them, so the minima are the same.

**Wrong guess.** That alone left targets near 0.02 at an R² of 0 under SGD, since the other head's slope was most of the constant.
Heads that share no weight with the targets' no longer count in it.

**Options that were not run.** A refusal would have broken programs that 0.14.0 trained well. Exempting every weight that the targets' graph
does not show would have exempted those behind a reentrant checkpoint too.

**Cost.** A model with both kinds of head has its graph walked in each step. `heads.py` is new, and nothing could go for it.

**What is left.** A weight that feeds no last layer, such as a learned weight of a term, is still divided. So is a wrapped model's second
head if the loss calls the inner parts. Shared weights get the terms as written, so a raw squared error outweighs the rest there, as in plain PyTorch.

**Test.** `tests/tasks/test_second_heads.py`.
