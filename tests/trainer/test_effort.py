"""Without `steps`, each site chooses how many batches go into an update."""

import pytest
import torch
from torch import nn
from torch.optim import lr_scheduler as lr

from skerry.formats.plan import SitePlan
from skerry.planning.compute import EPOCHS, FEWEST_UPDATES, rows_drawn
from skerry.planning.planner import plan_for
from skerry.planning.request import PlanRequest
from skerry.tasks.model import layout_of
from skerry.trainer.effort import Effort
from skerry.trainer.pace import Pace
from skerry.trainer.schedules import Schedules, length_of

BATCH = torch.zeros(32, 1), torch.zeros(32)


@pytest.fixture(scope="module")
def plan():
    sites = tuple(SitePlan(f"s{index}", "", 10**7, 1e6, 1e6) for index in range(8))
    fields = {"duration_s": 7200, "round_trip_s": 0.1, "initial_digest": ""}
    return plan_for(PlanRequest(name="run", sites=sites, layout=layout_of(nn.Linear(300, 300)), **fields))


def train(plan, rows, batch_s, now_s=0.0):
    """The updates made and the rows drawn, on a clock of our own."""
    pace, effort, updates, drawn = Pace(plan, 0, rows), Effort(plan, rows), 0, 0
    while not pace.is_over(updates, now_s := max(now_s, pace.due_s(updates))):
        ends = effort.ends_update(BATCH, updates, now_s, batch_s)
        now_s, drawn = now_s + batch_s, drawn + 32
        if ends:
            updates += 1
            pace.note_step(now_s)
    return updates, drawn


def test_slow_and_fast_machines_make_the_same_updates_and_see_what_they_have_time_for(plan):
    for rows, batch_s in [(1000, 0.001), (200_000, 0.001), (16_000_000, 0.05), (16_000_000, 0.5)]:
        updates, drawn = train(plan, rows, batch_s)
        assert updates >= 0.99 * (plan.training.updates if rows > 1000 else FEWEST_UPDATES)
        assert drawn == pytest.approx(rows_drawn(plan, rows, batch_s), rel=0.15)
    assert train(plan, 1000, 0.001)[0] == FEWEST_UPDATES < plan.training.updates
    assert train(plan, 200_000, 0.001)[1] == pytest.approx(EPOCHS * 200_000, rel=0.05)


def test_a_busy_site_that_was_down_makes_up_its_updates(plan):
    assert train(plan, 16_000_000, 0.05, now_s=0.3 * plan.cutoff_s)[0] >= 0.99 * plan.training.updates


SCHEDULES = {  # and the rate after 50 of 100 updates
    "cosine": (lambda o: lr.CosineAnnealingLR(o, 2048), 0.5),
    "one cycle": (lambda o: lr.OneCycleLR(o, 1.0, total_steps=20, pct_start=0.55), 1.0),
    "warm-up": (lambda o: lr.SequentialLR(o, [lr.LinearLR(o, 0.1, 1, 20), lr.CosineAnnealingLR(o, 60)], [20]), 0.75),
    "a stated length": (lambda o: lr.ExponentialLR(o, 0.99), 0.99**50),
}


@pytest.mark.parametrize("batches_an_update", [1, 7])
@pytest.mark.parametrize("kind", SCHEDULES)
def test_a_loops_schedule_does_not_depend_on_its_machine(kind, batches_an_update):
    build, halfway = SCHEDULES[kind]
    optimizer = torch.optim.SGD(nn.Linear(1, 1).parameters(), 1.0)
    scheduler, rates = build(optimizer), []
    held = Schedules({scheduler: length_of(scheduler) or 100})
    for update in range(1, 101):
        with held.held():
            for _ in range(batches_an_update):
                optimizer.step()
                scheduler.step()
            held.follow(update / 100)
        rates.append(optimizer.param_groups[0]["lr"])
    assert rates[49] == pytest.approx(halfway)
    assert rates[49:] == sorted(rates[49:], reverse=True)
