# The last guard: one pooled judgement of the model

Runs ended with status 0 and a model at chance, or far below the one that they started from. Each had its own cause, and
more causes will come. The seal already has every site score the candidate on its withheld rows, so the same message
now also answers "is this of any use?".

## Pooling

The report used to show the mean of the sites' own scores. On five wind farms it gave an R² of -6.5 for a model that
scores 98.9: each farm's targets vary little, and the model's use lies in telling farms apart. A site's own best constant
has the same flaw. Where each site has one class it is right every time, and no model could beat it.

| Option | Why not |
| --- | --- |
| Mean of the sites' scores | The above |
| A second round, in which sites score the fleet's constant | One more wait on every site, in the seal |
| Sums for each class, flag or target (chosen) | The constant's score follows from the pooled sums. It cannot serve a task whose loss alone knows what the outputs mean, so that has no constant |

A site withholds at most a few dozen rows, however large it is. So each row is weighted by the rows that it stands for.
Outputs wider than 64 columns send every k-th, and classes past 256 share columns, which bounds a message near 10 kB.
The sums of one withheld row would be that row's target, and for an autoencoder the row itself. Below `least_rows` distinct targets, the
moments come from training rows instead.

## Whether the correction ships

Each site also sends the sum of the row-by-row differences in error between two models, and the sum of their squares. Their
ratio is a sign-flip statistic, which no single row can push past 1.

| Rule | What happened |
| --- | --- |
| The lower loss wins | A surer model with fewer errors can have the higher cross-entropy (a test has one), and one reading of 999,999 decides the sum |
| Clearly fewer or more errors decide, and otherwise the loss | Our first real run shipped a correction with a loss of 0.138 against 0.164, and 95.9% against 96.6% on withheld rows. Held out it was 95.85 against 96.25 |
| Clearly fewer errors win. Otherwise the loss must be lower, with no more errors, unless the balanced score gains | Chosen then. With 24 withheld rows it shipped losses of up to 4 points, and [one test](proving-a-gain.md) has replaced it and the rules below |

Errors do not count where the passes took each site's mix of classes out of the loss: a model that recognises sites and
guesses their usual class wins on withheld rows, and loses held out. They do not count for a task's own `metric` either.

That adjusted loss is a weak judge in a small fleet, because held-out rows have classes that their site never sees. A demo
of 12 sites ended 1.4 points below its average, with a loss 9% lower. We first blamed a site that had died, but it had lost
nothing: the largest had. In 15 runs of `turbine` and `vibration` that shipped a correction, with 256 to 1,024 steps:

| The loss fell by | Sites | Held-out accuracy against the average's |
| --- | --- | --- |
| Under 20% | 6 to 12 | -2.6, -1.4, -0.7, -0.3, +0.2, +0.6, +0.6, +1.1, +1.3, +1.4 |
| More | 4 to 48 | +0.9, +2.3, +2.5, +3.0, +3.0 |

The first row gains nothing on average, so such a correction had to save 20% of the loss. From 10 sites up that fell as
2 / sites, since other sites then cover a site's missing classes and a large fleet must not lose a real point. We chose both
numbers on these same runs, and have not measured between 12 and 48 sites.

A row that every model misses by 50 times the median is taken for a bad reading, and up to 2% of a site's rows are left out so.
Otherwise a single one among the withheld rows would make a sound model look no better than a constant.

## What `verify` fails

A model at chance is above the constant half of the time, so it must lead by two standard errors, in accuracy or in
balanced accuracy, or have an R² above 1. It trails its parent if it is 2 points worse, and the paired statistic agrees.
A rehearsal's `heldout()` rows overrule the withheld ones, since those can flatter. `skerry local` keeps its exit
status, which is about the promises.

A task's own loss may give its outputs another meaning, such as the targets' logarithm, and R² is then nonsense. So a site
hands that loss the targets in place of the outputs. If it likes them less, only the loss is pooled, and there is no constant.
A user's loop is tried likewise, with the targets put in place of the model's outputs (`trainer/aligning/loop_guesses.py`).
