"""`skerry forecast`: the learning simulator on a user's own plan, beside the baseline.

A `census` reads every site's rows, `sizing` fits the run to this machine, and `run` takes each budget through the
simulator while it shows its `progress`. `limits` says what holds a score back. See journal/forecast.md.
"""
