"""The global merge. `merge` runs its stages. The last four are the commit, and `serve` answers their pulls.

    align    fine-tunes the fleet's average on all sites' gradients
    store    gets this site's contribution saved
    decide   which contributions count, and which sites are excluded
    sum      of a cell's contributions, and of the cells' sums
    spread   of the decisions and the finished sum

The commit's stages share `keeping` and `pieces`. `learner` is what the merge needs of training.
"""
