import pytest
import torch
from torch import nn

from skerry.errors import BadInput
from skerry.formats.plan import SitePlan
from skerry.planning.planner import plan_for
from skerry.planning.request import PlanRequest
from skerry.tasks.model import layout_of, state_of
from skerry.trainer.trainee import Trainee
from skerry.trainer.unplanned import check_buffers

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
