"""The global merge. `merge` runs its three parts in order.

    commit   the exact average of the sites' own models; `serve` answers its pulls
        store    gets this site's contribution saved
        decide   which contributions count, and which sites are excluded
        sum      of a cell's contributions, and of the cells' sums
        spread   of the decisions and the finished sum
    align    fine-tunes that average on the sites' gradients
        visits   takes whole passes, if the plan has them
        stakes   says how much weight, and which classes, lie with absent sites
        holding  says how long passes wait for absent sites
    seal     decides on one correction, or on none

The commit's stages share `keeping` and `pieces`, and the last two parts `chunks`. `learner` is what they need of
training.
"""
