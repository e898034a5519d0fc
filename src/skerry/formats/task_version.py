"""Which version of the task a machine has. One run has one: that which was provisioned last."""

from typing import NamedTuple


class TaskVersion(NamedTuple):
    """Of two, the greater is the newer. Two with the same digest are the same task."""

    revision: int  # each `provision` of a run gives a higher one
    digest: str  # of the task's name and files, and of `target_range`


def task_problem(own: str, run: str) -> str | None:
    """What is wrong with a site, given the digests of its own version and of the run's."""
    if own == run:
        return None
    found = f"it has version {own} of the task" if own else "its task's files are not those that were provisioned"
    return f"{found}, and the run has version {run}. It adds nothing to the model until it gets its newest bundle"
