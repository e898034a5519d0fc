# Scores counted what the task's loss did not ask for

**Found by** an independent test of the clients, at 3b4e7ea.

**How it showed.** A model of 97% was reported as 58% with `ignore_index=255`, and as an R² of -8,185 with a hinge loss. One of 99 scored -69 where
the loss masked targets of -9999. `verify` failed for the last two, and the seal judged by those scores.

**Cause.** Only -100 and NaN were known as gaps. And the test of whether outputs stand for the targets let any loss pass that likes the targets
at all, while its failure still left R² in the scores.

**Fix.** The loss is asked. A target is a gap if its output gets no gradient from two different made-up outputs, and both leave out just the same
ones. Outputs stand for quantities only if the loss likes those better than half or twice them; otherwise the score is the loss. A loop's withheld
labels that are no class are gaps.

**Tests.** `tests/tasks/test_own_losses.py`.

**Cost.** Scoring calls a task's own loss once or twice more for each batch. `metric = "r2"` or `"rmse"` is refused for a task whose outputs
are not its targets, unless its `metrics` gives that number. Held-out rows are scored by the task, so a loop that masks targets needs the same `loss` in the task.

**What the same test found next.** A sound model of the 95% quantile failed `verify`, and the seal took a correction that raised R² and harmed the task's loss.
Where a loss minds an error of a fifth twice as much on one side, R² is still reported, but only the loss is pooled and judges
(`test_squared_errors_do_not_judge_a_model_whose_loss_wants_it_to_err_on_one_side`). An own loop's loss is not tried in this way.
