# The task states what it means

## The problem

Up to 0.12.0, skerry worked out what a task meant by watching it. It walked the loss's autograd graph to find the
targets, recorded torch's calls to see what was compared, tried the loss on made-up outputs to count usable rows, read
renumbered labels off its gradient, and had the sites vote on flags against quantities. Each rule changed a score, a
weight or a wait. The last round of such rules caused four new faults:

| Fault | The guess | Before | With the printed line |
| --- | --- | --- | --- |
| From a parent, flags with 60% of their labels missing learned nothing | The fleet's share of lowered flags, from the raised ones and a slack for gaps | A recall of 61.1 | 91.9 |
| From a parent, a language model's shifted labels passed for renumbered ones | The output that the loss pushes is the label's | A loss of 0.643 | 0.386, for 0.387 in plain PyTorch |
| With weights after the labels, one death kept the average | The last tensor is the labels, or else nobody knows them | An accuracy of 76.5 | 93.3 |
| From a parent, a compiled fx model raised | No hook has fired, so `forward` must be wrapped | No model | 92.6, and it needs no line |

Each figure is from one run of four real sites on seed 0, scored by the shipped file on fresh rows.

## What was chosen

`CONTRACT` gives the kind, the inputs, the targets and the outputs. Scores, class counts, the rows that count and the
keeping of absent classes all read those. The keeper has no hook on the model any more. Lowered flags are counted and
gossiped as raised ones are.

The rows that are withheld go by the contract's labels too. With weights after the labels, two faults of 0.4% each in
20,000 rows had no row to judge them in three draws of five. They now get the same 8 each as in plain rows.

Guessing is left in `tasks/checks/`, where it can only refuse or warn. It tries the loss on made-up outputs to print the
contract that suits it. That matters, since a generic `Classes()` would be the wrong line for a loss that shifts its
labels, and `Quantities()` for one that masks a code.

`tests/test_rules.py` holds the code to this, lists the files that still watch something, and gives each folder a ceiling
of lines.

## Options

- **Accept a loss if a trial shows that it is the usual one.** That would have spared most tasks their new line. But a
  passed trial would then decide the scores, and there is always one more loss that passes it wrongly: a quantile loss
  has the signs of an absolute error. So the same trial only words the refusal.
- **Take a task with a loss for `Other()`.** Nothing would be refused, but a classifier would lose its scores and the
  keeping of its rare classes in silence. It is the default only beside `metrics`, with a warning if the labels look
  usual, and it is refused after any parent that may have classes. At first that took a record of
  them, and a run from a plain file lost an absent fault in silence: a recall of 0 for 94.8.
- **Refuse float labels of 0 and 1,** as first drafted. They are how PyTorch's users write flags, and a plain task must
  need no contract. `plan` takes them for flags, once and for all sites, and prints that. A site by itself never does.
- **Keep the sites' vote.** Until it was settled, a site trained by a loss that suited both kinds, and sent the seal sums
  for both. A field in the plan replaces all of that.
- **Drop the keeping of faults that are logged as 0.** It would have cured the first fault, and lost a documented use
  in silence. Exact counts were as short.

## The root of a squared error

A fifth fault had the same origin: a root's gradient was divided by up to 50 times too much, which Adam hid and its
weight decay did not. The gradient of a root in raw units is that of the squared error, divided by a root that is larger
by the root mean square of the spreads. Dividing by just that gives the gradient of standardised targets, also where
their spreads differ. An own loop with Adam and weight decay went from an R² of 88.5 to 98.1.
Recognising the root is still a guess, which stated ranges will remove.

## What is left

The change did not make the source smaller. The watching that went was replaced by the contract, its defaults, and about
500 lines of checks that word the refusals. The watching of a regression's loss went later, with
[frozen ranges](frozen-ranges.md).
