"""Ways to try a fleet before it runs. The built-in tasks for that are in `skerry.workloads`.

rehearsal  real sites on one machine
simulate   a fleet's learning, with no daemons or network
forecast   that simulation of a user's own plan
"""
