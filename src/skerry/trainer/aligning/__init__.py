"""A trainer's part in aligning and the seal.

follower        does what the daemon says: takes the site's turns, and scores the fleet's models
visiting        takes its gradients for whole passes
judging         scores them on the site's withheld rows
source          says where gradients come from: the task, or a user's own loop
loop_gradients  borrows such a loop to compute a pass's gradient
loop_losses     reads its loss
loop_rows       withholds rows from its loader
"""
