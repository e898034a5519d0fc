"""The process that runs torch at a site.

joining    `skerry.join`. Its `run` keeps the `pace`, takes `exchanges`, and checkpoints the `trainee`
aligning   takes the passes after the cutoff
jobs       what `skerry node` runs here: training a task, as an ordinary client of `join`, and scoring the result
"""
