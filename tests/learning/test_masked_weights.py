"""A model with masks must learn as the same model does whose masks lie outside its weights."""

import pytest
import torch
from torch import nn

from skerry.errors import BadInput
from skerry.learning.optimizer import FleetSGD
from skerry.tasks.model import layout_of
from skerry.tasks.tracing.layout import traced
from skerry.trainer.soundness import Soundness
from tests.learning.fleet import Site, mlp, plan_for, play_round
from tests.passes.sketched.test_aligner import Fleet

masks = pytest.mark.parametrize("mask", [-30, -1e4, -1e9, torch.finfo(torch.float32).min, -torch.inf])
FORBIDDEN = (torch.arange(20) - torch.arange(16)[:, None]) % 4 > 0


class Attending(nn.Module):
    def __init__(self, mask):
        super().__init__()
        torch.manual_seed(0)
        self.table, self.head = nn.Parameter(torch.zeros(16, 20).masked_fill(FORBIDDEN, mask)), nn.Linear(16, 4)

    def forward(self, rows):
        return self.head(rows @ self.table.softmax(1).T)


@masks
def test_gossip_brings_sites_together_and_leaves_masks_alone(mask):
    start = mlp()
    start[4].bias.data[2:], start[2].weight.data[:8] = mask, mask
    plan = plan_for(start)
    a, b = sites = [Site(start, plan) for _ in range(2)]
    is_learned = a.weights > -20
    for index, site in enumerate(sites):
        site.wander(0.2, seed=100)
        site.wander(0.02, seed=index)
    before, apart = a.weights, (a.weights - b.weights)[is_learned].norm()
    for round in range(40):
        play_round([a.mixer, b.mixer], round)
        a.mixer.after_step(round / 100, momentum=False)
    assert (a.weights - b.weights)[is_learned].norm() < 0.2 * apart
    assert a.weights[~is_learned].equal(before[~is_learned])


@masks
def test_the_default_optimizer_sizes_no_step_by_a_mask_and_wears_none_away(mask):
    model = Attending(mask)
    optimizer, rows = FleetSGD(model), torch.randn(64, 20)
    for _ in range(20):
        optimizer.zero_grad()
        nn.functional.cross_entropy(model(rows), (rows[:, 0] > 0).long()).backward()
        assert optimizer.step_if_finite(fleet_labels=10)
    assert 0.01 < model.table[~FORBIDDEN].abs().max() < 3
    assert torch.allclose(model.table[FORBIDDEN], torch.tensor(float(mask)))


@masks
def test_aligning_trains_a_masked_table(mask):
    fleet = Fleet(Attending(mask)).run()
    table = fleet.final().table
    assert fleet.worst_accuracy() > 0.8
    assert 0.01 < table[~FORBIDDEN].abs().max() < 10
    assert torch.allclose(table[FORBIDDEN], torch.tensor(float(mask)), atol=1)


@masks
@pytest.mark.parametrize("value", [3000, torch.inf, torch.nan])
def test_a_mask_hides_no_explosion(mask, value):
    model = Attending(mask)
    soundness = Soundness(model, layout_of(model))
    assert soundness.holds(1)
    model.head.bias.data[0] = value
    assert not soundness.holds(2)


class Lowest(nn.Linear):
    def __init__(self, start):
        super().__init__(4, 3)
        self.register_buffer("lowest", start)

    def forward(self, rows):
        self.lowest.copy_(self.lowest.minimum(rows.min().to(self.lowest)))
        return super().forward(rows)


@pytest.mark.parametrize(
    "start",
    [
        torch.full((64,), torch.finfo(torch.float32).max),
        torch.full((64,), torch.finfo(torch.float64).max, dtype=torch.float64),
        torch.tensor(1e20, dtype=torch.bfloat16),
        torch.tensor(torch.iinfo(torch.int64).max),
        torch.full((20_000,), 1e6),
    ],
)
def test_a_buffer_that_starts_at_a_sentinel_is_refused_before_the_run_or_at_its_first_change(start):
    model = Lowest(start.clone())
    with pytest.raises(BadInput, match="lowest starts with huge values"):
        traced(layout_of(model), model)
    soundness = Soundness(model, layout_of(model))
    assert soundness.holds(0)
    model(torch.zeros(2, 4))
    with pytest.raises(BadInput, match="lowest starts with huge values"):
        soundness.holds(1)


def test_a_buffer_may_start_at_a_value_that_its_change_can_spell():
    model = Lowest(torch.full((64,), 1e10))
    assert traced(layout_of(model), model).own_tensors[-1].changes


class Clipping(Lowest):
    def forward(self, rows):
        return super().forward(rows) if self.training else nn.Linear.forward(self, rows.maximum(self.lowest))


def test_a_sentinel_that_only_evaluating_reads_is_refused_before_the_run():
    model = Clipping(torch.full((4,), torch.finfo(torch.float32).max))
    with pytest.raises(BadInput, match="lowest starts with huge values"):
        traced(layout_of(model), model)
