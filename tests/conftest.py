from pathlib import Path

import hypothesis
import pytest
import torch

from skerry.data import agreement

TESTS = Path(__file__).parent

hypothesis.settings.load_profile("ci")  # the same examples every time, and no deadline


def seed_torch():
    """Its default seed differs from process to process, and each test would go on where its worker's last one ended."""
    torch.default_generator.manual_seed(0)


def pytest_collectstart():
    seed_torch()


def pytest_runtest_setup():
    seed_torch()


def pytest_collection_modifyitems(items):
    lines = (TESTS / "slow.txt").read_text().splitlines()
    slow = {TESTS / line for line in lines if line and not line.startswith("#")}
    for item in items:
        if item.path in slow:
            item.add_marker(pytest.mark.slow)


@pytest.fixture(autouse=True)
def no_draws_of_shared_fixtures():
    seed_torch()


@pytest.fixture(autouse=True)
def no_reads_of_other_tests():
    agreement.forget()
    yield
    agreement.forget()


@pytest.fixture(autouse=True)
def subnormal_floats_come_back():
    """A trainer turns them off for its whole process, and Hypothesis then refuses to draw floats."""
    yield
    torch.set_flush_denormal(False)
