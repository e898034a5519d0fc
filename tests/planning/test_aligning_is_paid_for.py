"""Bug 123: a budget that leaves aligning out cost a small model 40 points, and `plan` accepted it."""

import re
from dataclasses import replace

import pytest
from torch import nn

from skerry.errors import BadInput
from skerry.fleet.config import load_fleet
from skerry.fleet.units import parse_budget
from skerry.planning.planner import make_plan
from skerry.tasks.model import layout_of
from tests.fleets import write_fleet


@pytest.fixture
def plan(tmp_path):
    def plan(budget, sites=8, width=48, duration="6h", **sections):
        link = {"up": "500 kbit/s", "down": "500 kbit/s", "round_trip": "100 ms"}
        path = write_fleet(tmp_path, sites, duration, run={"budget": budget}, link=link, **sections)
        layout = layout_of(nn.Sequential(nn.Linear(400, width), nn.ReLU(), nn.Linear(width, 10)))
        return make_plan(load_fleet(path), layout, "", None)

    return plan


@pytest.mark.parametrize(("sites", "width"), [(4, 48), (8, 48), (8, 2000), (40, 200)])
def test_every_budget_either_pays_for_aligning_or_is_refused_with_one_that_does(plan, sites, width):
    for models in (0.3, 0.6, 1, 2, 3, 4, 5, 6):
        try:
            found = plan(f"{models} models", sites, width)
        except BadInput as refusal:
            found = plan(re.search(r"at least ([\d.]+ \w+)", str(refusal))[1], sites, width)
        assert found.align, models


def test_the_refusal_names_the_line_that_takes_the_plain_average(plan):
    with pytest.raises(BadInput, match=r"cannot pay for aligning.*align = false under \[merge\]"):
        plan("5 models")
    assert plan("5 models", merge={"align": False}).gossip.rounds


@pytest.mark.parametrize("duration", ["60 s", "170 s", "200 s", "300 s"])
def test_every_duration_either_holds_aligning_or_is_refused_with_one_that_does(plan, duration):
    try:
        found = plan("8 models", 8, 2000, duration)
    except BadInput as refusal:
        found = plan("8 models", 8, 2000, re.search(r"at least (.+?)\.( |$)", str(refusal))[1])
    assert found.align


@pytest.mark.parametrize(
    ("sites", "poor", "duration", "sections"),
    [
        (8, 0.4, "6h", {}),
        (16, 0.1, "2 min", {"overlay": {"relays": ["relay.example:4242"]}}),
        (64, 0.3, "72h", {"overlay": {"relays": ["relay.example:4242"]}}),
        (8, 0.9, "720h", {"merge": {"turns": "whole", "cell_size": 4}}),
    ],
)
def test_one_refusal_names_all_that_an_uneven_roster_needs(tmp_path, sites, poor, duration, sections):
    layout = layout_of(nn.Sequential(nn.Linear(400, 200), nn.ReLU(), nn.Linear(200, 10)))

    def planned(first, second, duration):
        usual = "20 MB" if sites < 64 else "100 MB"
        fleet = load_fleet(write_fleet(tmp_path, sites, duration, run={"budget": usual}, **sections))
        own = [
            replace(site, budget=parse_budget(text))
            for site, text in zip(fleet.sites[:2], (first, second), strict=True)
        ]
        return make_plan(replace(fleet, sites=(*own, *fleet.sites[2:])), layout, "", None)

    with pytest.raises(BadInput, match=r"the budget of site-0+, site-0*1: ") as refusal:
        planned(f"{poor} MB", f"{poor / 2} MB", duration)
    budget, *longer = re.findall(r"at least ([\d.]+ \w+)", str(refusal.value))
    assert planned(budget, budget, *longer or [duration]).align


BY_HAND = [{"merge": {"precision": "8 bits"}}, {"gossip": {"budget": "30 kB"}}, {"merge": {"align_time": "1h"}}]


@pytest.mark.parametrize("sections", BY_HAND)
def test_a_run_that_is_divided_by_hand_must_pay_for_aligning_too(plan, sections):
    for models in (2, 4, 5, 5.5, 6):
        try:
            found = plan(f"{models} models", **sections)
        except BadInput as refusal:
            found = plan(re.search(r"at least ([\d.]+ \w+)", str(refusal))[1], **sections)
        assert found.align, models


@pytest.mark.parametrize("merge", [{}, {"turns": "whole", "cell_size": 4}])
@pytest.mark.parametrize("budget", ["4 models", "20 models"])
def test_too_short_an_align_time_is_refused_with_one_that_is_enough(plan, budget, merge):
    with pytest.raises(BadInput, match=r"merge\.align_time: 1 s is too short") as refusal:
        plan(budget, merge=merge | {"align_time": "1 s"})
    *richer, longer = re.findall(r"at least ([\d.]+ \w+)", str(refusal.value))
    assert plan(*richer or [budget], merge=merge | {"align_time": longer}).align
