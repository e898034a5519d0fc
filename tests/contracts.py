"""Contracts for the tasks that tests write."""

import re

import pytest

from skerry.errors import BadInput
from skerry.tasks.objective import Objective

CLASSES, FLAGS, QUANTITIES, OTHER = map(Objective, ("classes", "flags", "quantities", None))


def stating(predicts, more=""):
    """The lines to add to a task's text."""
    return f"\nimport skerry\nCONTRACT = skerry.Contract(skerry.{predicts}{more and ', '}{more})\n"


def printed_line(refused):
    """Calls that, and returns the lines that its refusal asks for."""
    with pytest.raises(BadInput, match="CONTRACT = ") as refusal:
        refused()
    return "\nimport skerry\n" + re.search(r"CONTRACT = .*\)$", str(refusal.value))[0] + "\n"
