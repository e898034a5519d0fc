"""Which passes a sampled or squeezed rehearsal of a large fleet takes, and what it says about that."""

import io

import pytest
from rich.console import Console
from torch import nn

from skerry.fleet.config import load_fleet
from skerry.lab.rehearsal import rehearsal
from skerry.lab.rehearsal.survey import Survey
from skerry.tasks.model import layout_of
from tests.fleets import write_fleet

LAYOUT = layout_of(nn.Sequential(nn.Linear(1024, 1024), nn.ReLU(), nn.Linear(1024, 8)))


@pytest.fixture
def rehearsed(tmp_path, monkeypatch):
    monkeypatch.setattr(rehearsal, "survey", lambda *_, **__: Survey(LAYOUT, {}, "0" * 64, None, 1, 1, 1, 1))
    monkeypatch.setattr(rehearsal, "run_plan", lambda fleet, plan, *_: plan)

    def plan_and_words(sites=None, duration_s=None, count=600, **merge):
        path = write_fleet(tmp_path, count, "24h", run={"budget": "8 models"}, merge=merge)
        options, screen = rehearsal.Options(duration_s=duration_s), Console(file=io.StringIO(), width=1000)
        return rehearsal.rehearse(load_fleet(path, sites), tmp_path, options, screen), screen.file.getvalue()

    return plan_and_words


@pytest.mark.parametrize("less", [{"duration_s": 120}, {"sites": 64}, {"sites": 16, "cell_size": 8}])
def test_it_takes_the_real_fleets_whole_passes_and_says_that_they_are_fewer(rehearsed, less):
    plan, words = rehearsed(**less)
    assert plan.align.visits and f"only {plan.align.passes(len(plan.cells))}, so it may score lower" in words


def test_a_sample_of_one_cell_says_that_it_takes_sketched_passes(rehearsed):
    plan, words = rehearsed(sites=16)
    assert not plan.align.visits and "takes sketched ones" in words and "cell_size = 8" in words


@pytest.mark.parametrize("same", [{}, {"sites": 64, "turns": "sketch"}, {"sites": 64, "count": 96}])
def test_nothing_is_said_if_the_passes_are_like_the_real_ones(rehearsed, same):
    plan, words = rehearsed(**same)
    assert bool(plan.align.visits) == (not same) and not words


def test_the_time_for_aligning_is_squeezed_too(tmp_path):
    fleet = rehearsal.sped_up(load_fleet(write_fleet(tmp_path, duration="10h", merge={"align_time": "1h"})), 100)
    assert fleet.merge.align_time.to_seconds(fleet.run.duration_s) == 36
