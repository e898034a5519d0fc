"""A trainer's part in the align stage.

follower        applies the daemon's totals, and answers each with addends for the next round
loop_gradients  borrows a user's own loop to compute a pass's gradient
"""
