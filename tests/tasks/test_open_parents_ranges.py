"""An open bug: the ranges that a refusal prints go by this month's rows alone."""

import pytest
import torch
from safetensors.torch import save_file

import skerry
from skerry.tasks.model import restore
from tests.tasks.test_ranges import RANGES, mended, mlp, planned, rows


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the printed ranges do not cover the parent's")
def test_the_printed_ranges_let_a_model_read_the_season_that_its_parent_knew(tmp_path):
    def build_model():
        return skerry.Standardized(mlp(), RANGES, RANGES)

    def in_may(site):
        x, y = rows(site.index)
        return x + torch.tensor([0, 0, 25]), y

    restore(january := planned(build_model=build_model)[1])
    save_file(january.state_dict(), path := tmp_path / "january.safetensors")
    _, may = planned(**mended(parent=path, build_model=build_model, site_data=in_may))
    assert may.clamp.limits[0, 2] <= RANGES[2][0]
