"""The built-in tasks, one to a file, which fleet files name as `skerry.tasks.turbine` and the like.

`workload` has what they share, and `scada` and `geonames` the rows that several use.
"""
