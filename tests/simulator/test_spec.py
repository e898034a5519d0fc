import shutil

import pytest

from spec.check import FLAWED, Case, check

pytestmark = pytest.mark.skipif(not (shutil.which("spin") and shutil.which("gcc")), reason="needs spin and gcc")


def test_a_small_cell_never_decides_twice():
    assert not check(Case(members=3, restarts=1, attempts=3)).violated


def test_three_cells_never_seal_twice_nor_what_one_of_them_alone_holds():
    assert not check(Case(members=3, restarts=0, model="seal")).violated


@pytest.mark.parametrize("case", FLAWED, ids=lambda case: f"{case.model}-{case.flaw}")
def test_a_planted_flaw_is_caught(case):
    assert check(case).violated
