import sys

import pytest

from skerry.data import agreement


@pytest.fixture(autouse=True)
def no_reads_of_other_tests():
    agreement.forget()
    yield
    agreement.forget()


@pytest.fixture(autouse=True)
def subnormal_floats_come_back():
    """A trainer turns them off for its whole process, and Hypothesis then refuses to draw floats."""
    yield
    if torch := sys.modules.get("torch"):
        torch.set_flush_denormal(False)
