# With raw targets, every loss was scaled as if it were a squared error

**Found by** independent tests of ordinary programs on real fleets.

**How it showed.** `verify` passed in all four cases.

| Program | R² | Right |
| --- | --- | --- |
| A loop with a root of the squared error, and weight decay | 0 | 98 |
| A loop with an absolute error and SGD | 21 | 98 |
| A squared error with a penalty on the model's slope | 45 | 99.6 |
| A mean and a variance in kW | 76 | 97 |

**Cause.** A hook on each last layer divided the gradient that passed it by the squared spread, or by what the task's loss
called for. A loop's loss could be another one. A term that never passed the hook stayed in raw units. And only the units
that write the targets had a scale, so a variance had to grow to 250,000 in steps that suit weights near 0.1.

**Fix.** The hook is gone. The loss is taken as it is written, and its whole gradient is divided by
[one constant](one-constant.md). A loop's constant is measured on the loop's own loss. A loop that states none is refused if its
gradient is in other units than the task's, also without passes. An output that the loss wants a hundred times larger
than the model makes it is refused, with a line that multiplies it. So is one that starts where the loss is over 32 times too large:
a logarithm of a variance scored 85 without that line, and 98 with it.

**Cost.** torch's own losses no longer count each target in its own spread, and nor does a squared error that a loop writes by hand.
With targets in unlike units they are refused, and the refusal prints the spreads. A stopped run of an earlier release goes on
balancing its task's loss, but its loop descends the loop's loss as written.

**Test.** `tests/tasks/test_exact_scaling.py` compares each weight's gradient with the change of the plain loss between two
shipped files, for five models and five losses, as a task and as a loop.
