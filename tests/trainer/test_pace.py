import pytest
from torch import nn

from skerry.formats.plan import SitePlan
from skerry.planning.planner import plan_for
from skerry.planning.request import PlanRequest
from skerry.tasks.model import layout_of
from skerry.trainer.pace import Pace

SITES = 8


def due_in_steps(steps):
    """For each site, when each of its steps is due, in even steps from the start."""
    sites = tuple(SitePlan(f"s{index}", "", 10**7, 1e6, 1e6) for index in range(SITES))
    fields = {"duration_s": 7200, "round_trip_s": 0.1, "steps": steps, "initial_digest": ""}
    plan = plan_for(PlanRequest(name="run", sites=sites, layout=layout_of(nn.Linear(300, 300)), **fields))
    paces = [Pace(plan, index) for index in range(SITES)]
    return [[round(pace.due_s(drawn) / plan.cutoff_s * steps, 6) for drawn in range(steps)] for pace in paces]


@pytest.mark.parametrize(("steps", "most_early"), [(10, 1), (1000, 1), (2048, 4), (20_001, 4)])
def test_no_step_is_due_late_or_far_ahead_of_an_even_pace(steps, most_early):
    for due in due_in_steps(steps):
        assert due == sorted(due)
        assert all(0 <= drawn - moment < most_early for drawn, moment in enumerate(due))


@pytest.mark.parametrize("steps", [100, 2048])
def test_after_the_start_no_two_sites_step_at_the_same_moment(steps):
    moments = [set(due) - {0} for due in due_in_steps(steps)]
    assert len(set.union(*moments)) == sum(map(len, moments))
