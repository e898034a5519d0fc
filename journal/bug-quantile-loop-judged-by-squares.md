# A loop with a quantile loss is judged by squared errors

**Found by** an independent test of the clients, for tasks. [That fix](bug-scores-ignore-the-loss.md) does not reach own loops.

**How it shows.** In a unit test, a loop that fits the 95% quantile hands its outputs to the seal as guesses of the targets. With a task, such guesses made a sound model fail `verify`, and the seal took a correction that harmed the loss.

**Cause.** `loop_guesses` asks only whether the loop likes the targets as well as the outputs, which a quantile loss does.

**Still open.** A fix would also run the loop with outputs on either side of the targets, as `takes_a_side` does for a task. That adds passes through every such loop, and was not tried.

**Test.** `test_a_loop_with_a_quantile_loss_gives_no_guesses_for_squared_errors_to_judge`, which is expected to fail.
