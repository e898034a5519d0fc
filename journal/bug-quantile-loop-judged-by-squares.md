# A loop with a quantile loss was judged by squared errors

**Found by** an independent test of the clients, for tasks. [That fix](bug-scores-ignore-the-loss.md) did not reach own loops.

**How it showed.** A loop that fits the 95% quantile handed its outputs to the seal as guesses of the targets, and so did one with a hinge. Squared errors then chose the correction, and `verify` could fail a sound model.

**Cause.** `loop_guesses` asked only whether the loop likes the targets as well as the outputs, which those losses do.

**Fix.** The loop is also run with outputs of twice the targets, and a fifth above and below them. If it likes the first as well, or minds one side twice as much, only its loss judges, as for a task.
Squared errors on held-out rows then cannot fail the model in `verify`.

The fix for tasks had also dropped such a task's sums from its held-out scores, so `fetch` and the report averaged the sites' own R² again: -1,100 in a test, for a pooled 99. The sums now travel as `tally_aside`, which pools and judges nothing.

**Tests.** `test_a_loop_with_a_quantile_loss_gives_no_guesses_for_squared_errors_to_judge` and the two after it, and the last two of `test_own_losses.py`.

**Cost.** A loop that fits quantities runs three more times over its judging rows, once in a seal.

**What stays.** With `align = false` nothing runs the loop after the cutoff, so the task scores the model, and needs the same `loss`. A quantile between 33% and 67% is still judged by squared errors.
