"""`doctor`'s timing of a gradient."""

import itertools
from dataclasses import replace
from unittest import mock

import pytest
import torch

from simulator.plans import HOUR_S, Setting
from skerry.errors import BadInput
from skerry.ops.gradient_check import check_gradient
from skerry.tasks.objective import Objective

PLAN = Setting(600, parameters=50_000_000, rate_bytes_s=250_000, round_trip_s=1.2, duration_s=72 * HOUR_S, passes=None)


def checked(gradient_s, turns="sketch"):
    model, data = torch.nn.Linear(4, 3), (torch.randn(500, 4), torch.arange(500) % 3)
    plan = replace(PLAN, turns=turns).plan()
    with mock.patch("skerry.ops.gradient_check.uncontended_s", itertools.count(0, gradient_s).__next__):
        return check_gradient(plan, model, torch.utils.data.TensorDataset(*data), Objective("classes"))


def test_a_machine_within_the_plans_time_is_told_both():
    assert "a gradient of 60 rows for aligning takes 3 s, and may take 5" in checked(3)


def test_a_machine_that_would_miss_the_deadline_fails_with_the_remedy():
    with pytest.raises(BadInput, match=r"takes 32 s.*miss the deadline by.*faster machine"):
        checked(32)


def test_whole_passes_allow_a_slower_machine_but_not_one_that_would_cost_passes():
    assert "a gradient of 48 rows for aligning takes 15 s" in checked(15, "whole")
    with pytest.raises(BadInput, match=r"would make fewer.*faster machine"):
        checked(200, "whole")
