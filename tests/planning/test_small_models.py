"""Gossip and the commit yield to the turns where fixed costs leave those too little."""

import dataclasses

import pytest
from torch import nn

from skerry.lab.simulate.site import Site
from skerry.lab.simulate.trial import Trial, set_up
from skerry.planning.choice import LEAN_ROUNDS
from skerry.planning.core import with_core_of
from skerry.planning.forecast import forecast
from skerry.planning.planner import _plan_as_asked, plan_for
from skerry.tasks.model import layout_of
from skerry.tasks.tracing.layout import traced
from skerry.workloads.workload import residual_blocks
from tests.planning.test_align import request


def small(sites, models=5.0, depth=12, **changes):
    model = nn.Sequential(nn.Linear(8, 64), *residual_blocks(64, depth), nn.Linear(64, 10))
    layout = traced(layout_of(model), model)
    return dataclasses.replace(request(sites, [(layout.size,)], models, **{"turns": "auto"} | changes), layout=layout)


@pytest.mark.parametrize(("sites", "depth"), [(128, 8), (600, 8), (600, 12), (1000, 12)])
def test_a_small_model_in_a_large_fleet_gets_twice_the_passes_within_its_budget(sites, depth):
    usual, plan = _plan_as_asked(asked := small(sites, depth=depth)), plan_for(asked)
    assert plan.align.passes(len(plan.cells)) > 2 * usual.align.passes(len(plan.cells))
    assert plan.merge.total_bytes < usual.merge.total_bytes / 2 and plan.gossip.rounds >= LEAN_ROUNDS
    expected = forecast(plan)
    assert expected.sent_bytes + expected.reserve_bytes < expected.budget_bytes


@pytest.mark.parametrize(
    ("sites", "changes"),
    [
        (96, {}),
        (600, {"models": 12}),
        (600, {"gossip_bytes": 600_000}),
        (600, {"align": False}),
        (600, {"turns": "none"}),
    ],
)
def test_other_runs_keep_their_gossip_and_their_core(sites, changes):
    assert plan_for(asked := small(sites, **changes)) == _plan_as_asked(asked)


def test_a_larger_budget_never_buys_much_less_aligning():
    allowances = [plan_for(small(600, models)).align.allowance_bytes for models in range(4, 12)]
    assert all(each > 0.8 * max(allowances[: at + 1]) for at, each in enumerate(allowances))


def test_a_simulated_site_trains_the_core_that_the_commit_is_sized_for():
    setup = set_up(Trial("echoes", sites=600, budget=5))
    site, planned = Site(setup, 0), with_core_of(layout_of(setup.initial), setup.gossip)
    trained = sum(site.mixer.core.of(each).numel() for each in site.model.parameters())
    assert trained == sum(each.moving for each in planned.tensors if each.trainable) < 0.6 * planned.size
