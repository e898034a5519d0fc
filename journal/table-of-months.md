# The table of months

`experiments/months/table.py` runs second months on real nodes, and scores the shipped files on fresh rows.
