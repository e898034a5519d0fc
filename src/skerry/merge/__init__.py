"""The global merge. `merge` runs its three parts in order.

    average  of the sites' own models, which is exact
    align    fine-tunes that average on the sites' gradients
    seal     decides on one correction, or on none

They share `pieces`, `keeping` and `chunks`, which move and hold bytes. `stakes` says how much weight, and which
classes, lie with absent sites. `learner` and `desk` are what they need of training.
"""
