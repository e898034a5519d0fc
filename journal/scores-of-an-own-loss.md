# An own loss is its own score, unless it is seen to compare outputs with targets

**Decision** (180c521): the usual scores are given only where, on the real rows, the loss hands the model's outputs and the batch's targets to one of torch's losses,
or equals their plain squared or absolute error. Otherwise the score is the loss.

## The problem

0.7.0 gave the loss made-up outputs to learn what it wanted, and only for quantities. A next-token model, whose loss shifts its labels, was reported at 0.0% for a true 91.0%.
On a GPU the made-up values could also fail a kernel's assertion.

## Options

| Option | Result |
| --- | --- |
| More trials, for classes too | One more guess, and more made-up values. Not built |
| Always the loss | Nothing is guessed. But `F.cross_entropy(model(x), y)` with class weights is how most users would train for rare faults, and the seal would lose their classes. Not built |
| **Watch the loss on real rows** | The next-token model is scored by its loss. `ignore_index` and a mask by indexing are read off the call. It also ended two guesses that nobody had reported: a squared error on flags was cut at 0, and soft targets were compared with logits |

What it costs: quantile, Poisson, focal and dead-band losses, and loops with mixup or a loss by hand, had usual scores and now have the loss.
`metric` under `[training]` brings them back for a task, unless some wrong guess gets no gradient, as under a mask or a shift. Then the metric is missing, and `doctor` asks for `metrics()`.

A first version took a loop's mixup for a plain comparison, since one of its two terms is one. Outputs that meet two sets of targets now prove nothing.
A site whose targets are all 0 cannot tell `y` from `log1p(y)`, so if any site finds that the loss is its only score, that holds for the fleet.

A square output that is transposed beside its labels cannot be decided: the rows and the model of a mistaken author and of a right one are the same bytes. The score is that of the shipped model.
