"""A trainer's part in the align stage.

follower        applies the daemon's totals, and answers each with addends for the next round
task_gradients  computes a pass's gradient for `skerry node`, which knows the task's rows and loss
loop_gradients  borrows a user's own loop to compute it
"""
