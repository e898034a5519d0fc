"""Rows that cannot show a gain are refused before the run."""

import pytest

from skerry.errors import BadInput
from skerry.fleet.config import load_fleet
from skerry.ops.pinning import pinned

TASK = """
import torch
from tests.validation.logs import as_tensors, log_of
from tests.validation.test_cut import oversampled

def build_model():
    return torch.nn.Linear({width}, 4)

def site_data(site):
    return {rows}
"""
FLEET = """
[run]
name = "a"
task = "task.py"
duration = "1 h"
budget = "20 MB"
[link]
up = "8 Mbit/s"
down = "8 Mbit/s"
round_trip = "20 ms"
[sites]
count = 4
[training]
"""
CASES = {"exact copies": (8, "oversampled('whole')"), "stay alike": (32, "as_tensors(log_of(turbines=200))")}


def planned(folder, case, lines="", hooks=""):
    width, rows = CASES[case]
    (folder / "task.py").write_text(TASK.format(width=width, rows=rows) + hooks)
    (folder / "fleet.toml").write_text(FLEET + lines)
    return pinned(load_fleet(folder / "fleet.toml"), folder / "observer").plan


@pytest.mark.parametrize("case", CASES)
def test_rows_that_cannot_show_a_gain_are_refused_until_the_user_settles_it(tmp_path, case):
    with pytest.raises(BadInput, match=f"{case}.*site_heldout.*withhold = "):
        planned(tmp_path, case)
    assert planned(tmp_path, case, 'withhold = "rows"').training.withhold == "rows"
    assert planned(tmp_path, case, hooks="site_heldout = site_data").align
    assert not planned(tmp_path, case, "[merge]\nalign = false").align


def test_groups_that_are_not_there_are_refused_before_the_run(tmp_path):
    with pytest.raises(BadInput, match="Pass group="):
        planned(tmp_path, "stay alike", 'withhold = "groups"')
