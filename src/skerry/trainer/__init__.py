"""The trainer, in three parts.

    joining    `skerry.join`. Its `run` keeps the `pace`, takes `exchanges`, and checkpoints the `trainee`
    recipe/    how a task's model takes one step
    runner     `skerry node`: a daemon whose `workers` do the `jobs` of training a task and scoring the result

The runner is an ordinary client of the other two, and they do not know each other.
"""
