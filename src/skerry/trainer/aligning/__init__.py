"""A trainer's part in aligning and the seal.

follower   does what the daemon says: takes the site's turns, and scores the fleet's models
visiting   takes its gradients for whole passes
judging    scores a candidate on the site's withheld and held-out rows
admission  says whether the site's rows may take part
source     says where gradients come from: the task, or the loader and the loss of a user's own loop
"""
