"""The exact average of the sites' own models. `commit` runs these stages, and `serve` answers their pulls.

store    gets this site's contribution saved, if `fitness` admits it
decide   which contributions count, and which sites are excluded. `refusals` has the rows that those refused
sum      of a cell's contributions, and of the cells' sums
spread   of the decisions and the finished sum
"""
