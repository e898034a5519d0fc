import sys
from pathlib import Path

import pytest

from skerry.data import agreement

TESTS = Path(__file__).parent


def pytest_collection_modifyitems(items):
    lines = (TESTS / "slow.txt").read_text().splitlines()
    slow = {TESTS / line for line in lines if line and not line.startswith("#")}
    for item in items:
        if item.path in slow:
            item.add_marker(pytest.mark.slow)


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
