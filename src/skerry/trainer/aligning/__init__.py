"""A trainer's part in aligning and the seal.

follower        does what the daemon says: takes the site's turns, and scores the fleet's models
visiting        takes its gradients for whole passes
judging         scores a candidate on the site's withheld and held-out rows
admission       says whether the site's rows may take part
source          says where gradients come from: the task, or a user's own loop
loop_gradients  borrows such a loop to compute a pass's gradient
loop_losses     reads its loss
loop_outputs    finds the outputs that it compares with targets
loop_guesses    turns those into the model's guesses
loop_modes      sets the modes in which its model scores
loop_rows       withholds rows from its loader
"""
