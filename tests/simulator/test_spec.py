import shutil

import pytest

from spec.check import FLAWED, Case, check

pytestmark = pytest.mark.skipif(not (shutil.which("spin") and shutil.which("gcc")), reason="needs spin and gcc")


def test_a_small_cell_never_decides_twice():
    assert not check(Case(members=3, restarts=1, attempts=3)).violated


@pytest.mark.parametrize("case", FLAWED, ids=lambda case: case.flaw)
def test_a_planted_flaw_is_caught(case):
    assert check(case).violated
