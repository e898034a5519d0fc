import pytest
import torch
from torch import nn
from torch.testing._internal.distributed.fake_pg import FakeStore

import skerry
from skerry.errors import BadInput
from skerry.formats.plan import SitePlan
from skerry.planning.planner import plan_for
from skerry.planning.request import PlanRequest
from skerry.tasks.model import layout_of, state_of
from skerry.trainer.daemon_link import Stopped
from skerry.trainer.trainee import Trainee
from skerry.trainer.unplanned import check_buffers
from tests.tasks.test_valid_pytorch import task_with
from tests.trainer.lone_site import LoneSite
from tests.trainer.loops import loader_of

PLAIN = {"align": False, "gossip_bytes": 10**5}  # by default, gossip and aligning take all that is left


def planned(model, budget_bytes, **fields):
    sites = tuple(SitePlan(f"s{index}", "", budget_bytes, 1e6, 1e6) for index in range(4))
    fields |= {"duration_s": 7200, "round_trip_s": 0.1, "steps": 2048, "precision": 8.0}
    return plan_for(PlanRequest(name="run", sites=sites, layout=layout_of(model), initial_digest="", **fields))


@pytest.mark.parametrize(("enough_bytes", "fields"), [(10**7, PLAIN), (10**8, {})])
def test_a_large_buffer_may_change_only_if_the_budget_has_room_for_it(enough_bytes, fields):
    model = nn.Linear(300, 300)
    model.register_buffer("queue", torch.zeros(500_000))
    initial = state_of(model)
    check_buffers(planned(model, 2 * 10**6, **fields), model, lambda: initial)
    model.queue[0] = 1
    check_buffers(planned(model, enough_bytes, **fields), model, lambda: initial)
    with pytest.raises(BadInput, match=r"changes the model's queue.*4\.38 MB.*raise the budget"):
        check_buffers(planned(model, 2 * 10**6, **fields), model, lambda: initial)


@pytest.mark.parametrize("at_cutoff", [False, True])
def test_no_checkpoint_holds_a_later_change_that_the_budget_has_no_room_for(at_cutoff):
    model = nn.Linear(300, 300)
    model.register_buffer("queue", torch.zeros(500_000))
    initial = state_of(model)
    trainee = Trainee(planned(model, 2 * 10**6), model, torch.optim.SGD(model.parameters()), 10, {}, lambda: initial)
    trainee.capture(0.5, at_cutoff=at_cutoff)
    model.queue[0] = 1
    with pytest.raises(BadInput, match="changes the model's queue"):
        trainee.capture(0.6, at_cutoff=at_cutoff)


STAGED = """
def build_model(): return nn.Sequential(nn.Linear(4, 8).requires_grad_({}), nn.ReLU(), nn.Linear(8, 2))
"""


def train_in_stages(folder, monkeypatch, *, is_planned, wrap=lambda model: model):
    """The first layer rests for ten steps."""
    task = task_with(folder, STAGED.format(is_planned))
    site = LoneSite(folder, monkeypatch, folder / "task.py", steps=400)
    site.stop_at, model = 20, task._module.build_model()
    optimizer, rows = torch.optim.Adam(model.parameters()), task._module.site_data(None)
    model[0].requires_grad_(False)
    with skerry.join(site.bundle, wrap(model), optimizer, rows=400) as run:
        assert not model[0].weight.requires_grad
        for features, labels in run.batches(loader_of(*rows)):
            model[0].requires_grad_(run.steps >= 10)
            optimizer.zero_grad()
            nn.functional.cross_entropy(model(features), labels).backward()
            optimizer.step()


def test_a_weight_that_was_planned_as_frozen_stops_the_site_once_it_moves(tmp_path, monkeypatch):
    with pytest.raises(BadInput, match=r"0\.weight, which was planned as frozen.*Leave it trainable in build_model"):
        train_in_stages(tmp_path, monkeypatch, is_planned=False)


def test_a_loop_may_freeze_what_was_planned_to_train_even_before_it_joins(tmp_path, monkeypatch):
    with pytest.raises(Stopped):
        train_in_stages(tmp_path, monkeypatch, is_planned=True)


def test_a_model_that_is_spread_over_devices_is_refused_for_that(tmp_path, monkeypatch):
    with pytest.raises(BadInput, match=r"got a DataParallel\. A site trains in one process"):
        train_in_stages(tmp_path, monkeypatch, is_planned=True, wrap=nn.DataParallel)


def test_so_is_the_module_inside_its_wrapper_among_several_ranks(tmp_path, monkeypatch):
    torch.distributed.init_process_group("fake", rank=0, world_size=2, store=FakeStore())
    try:
        with pytest.raises(BadInput, match=r"one of 2 ranks\. A site trains in one process"):
            train_in_stages(tmp_path, monkeypatch, is_planned=True)
    finally:
        torch.distributed.destroy_process_group()
