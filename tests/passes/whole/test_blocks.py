import copy

import numpy as np
import pytest
import torch
from torch import nn

from skerry.formats.whole import WholeSettings
from skerry.merge.align.whole import owner
from skerry.merge.align.whole.blocks import cut
from skerry.merge.align.whole.gradients import Sender
from skerry.merge.align.whole.states import State
from skerry.merge.align.whole.steering import Steering
from skerry.merge.align.whole.steps import Pace
from skerry.merge.align.whole.views import View
from skerry.passes.source.modes import set_modes
from skerry.passes.whole.replica import Replica
from skerry.tensors.cutting import block_shapes

SMALL = WholeSettings(16**2)
SHAPES = [(101, 67), (5, 3, 3, 3), (1, 9, 40), (1, 70), (70, 1), (), (3,), (70_001,), (0, 4)]


def test_every_weight_is_in_one_block():
    base = {str(shape): np.random.default_rng(0).normal(size=shape).astype(np.float32) for shape in SHAPES}
    blocks, copied = cut(base, WholeSettings(side=32)), {name: np.zeros_like(values) for name, values in base.items()}
    for block in blocks:
        block.put(block.take(base), copied)
    assert all(np.array_equal(copied[name], base[name]) for name in base)
    assert sum(np.count_nonzero(block.base) for block in blocks) == sum(each.size for each in base.values())
    matrices = {block.shape for block in blocks if block.kind == "matrix"}
    assert matrices == {(25, 22), (25, 23), (26, 22), (26, 23), (5, 27), (9, 20)}


@pytest.mark.parametrize(
    ("shape", "most_values", "shapes"),
    [
        ((2500, 2500), 1 << 23, [(2500, 2500)]),
        ((2500, 2500), 1 << 22, [(1250, 2500)] * 2),
        ((1024, 4096), 1 << 21, [(1024, 2048)] * 2),
        ((10, 50_000), 1 << 23, [(10, 510)] * 98),
        ((6000, 6000), 1 << 30, [(3000, 3000)] * 4),
    ],
)
def test_a_matrix_is_cut_into_the_fewest_blocks_that_an_owner_can_take(shape, most_values, shapes):
    found = block_shapes(shape, WholeSettings(most_values))
    assert np.allclose(np.mean(found, 0), np.mean(shapes, 0), rtol=0.03) and sum(map(np.prod, found)) == np.prod(shape)


def train(model, losses, passes=60, settings=SMALL):
    """Two cells take turns, each with a member for each of the `losses`."""
    set_modes(model, dropout=False)
    replica = Replica(model, settings)
    states = [State(block, settings) for block in replica.blocks]
    views = [list(map(View.first, replica.blocks)) for _ in range(2)]
    for number in range(passes):
        cell, inboxes = number % 2, [{} for _ in states]
        views[cell] = [v.changed(owner.change_for(v, state)) for v, state in zip(views[cell], states, strict=True)]
        replica.load((each.block, each.weights) for each in views[cell])
        for member, loss in enumerate(losses):
            with replica.norms.watched():
                loss(model).backward()
            replica.add_gradient(sums := {}, 1)
            for inbox, block, gradient in zip(inboxes, replica.blocks, replica.as_blocks(sums, 1), strict=True):
                inbox[member] = Sender(block, settings.coding).send(gradient)
        steering = Steering(Pace(1 - number / passes, 0.002), shares=dict.fromkeys(inboxes[0], 1 / len(losses)))
        for state, inbox in zip(states, inboxes, strict=True):
            owner.step(state, inbox, steering)
        states = [State.read(state.block, settings, state.write()) for state in states]
    replica.load((state.block, state.weights) for state in states)


class Mixed(nn.Module):
    def __init__(self):
        super().__init__()
        self.codes, self.frozen = nn.Embedding(50, 12, sparse=True), nn.Linear(12, 12).requires_grad_(False)
        self.convolution, self.head, self.unused = nn.Conv1d(12, 19, 3), nn.Linear(19, 5), nn.Linear(4, 4)
        self.scale = nn.Parameter(torch.tensor(1.0, dtype=torch.float64))
        self.table = nn.Parameter(torch.tensor([[0.1, 0, 0, -1e4, -torch.inf]] * 2))

    def forward(self, codes):
        states = self.convolution(self.frozen(self.codes(codes)).mT).relu()[..., 0]
        return self.scale * self.head(states) + self.table[0]


def test_a_model_of_every_kind_of_weight_learns_and_what_should_not_move_does_not():
    torch.manual_seed(0)
    before, rows = copy.deepcopy(model := Mixed()), [first + torch.randint(10, (64, 3)) for first in (0, 10, 20)]
    losses = [lambda model, x=x: nn.functional.cross_entropy(model(x), x[:, 1] % 3) for x in rows]
    train(model, losses)
    assert max(loss(model) for loss in losses) < 0.1 < 0.9 < min(loss(before) for loss in losses)
    assert model.frozen.weight.equal(before.frozen.weight) and model.unused.weight.equal(before.unused.weight)
    assert model.table[:, 3:].equal(before.table[:, 3:]) and not model.table[0, :3].equal(before.table[0, :3])
    assert model.codes.weight[30:].equal(before.codes.weight[30:])
    assert model.scale > 1


def test_batchnorm_has_the_statistics_of_all_members_who_each_see_one_class():
    torch.manual_seed(0)
    model = nn.Sequential(nn.Linear(6, 8), nn.BatchNorm1d(8), nn.ReLU(), nn.Linear(8, 3))
    rows = [5 + 3 * torch.randn(6) + torch.randn(200, 6) for _ in range(3)]
    losses = [lambda model, y=y: nn.functional.cross_entropy(model(rows[y]), torch.full([200], y)) for y in range(3)]
    train(model, losses, passes=120)
    variance, mean = torch.var_mean(model[0](torch.cat(rows)), 0)
    assert ((model[1].running_mean - mean).abs() < 0.2 * variance.sqrt()).all()
    assert ((model[1].running_var / variance).log().abs() < 0.3).all()
    assert all(model.eval()(rows[y]).argmax(1).eq(y).float().mean() > 0.95 for y in range(3))


def test_a_frozen_batchnorm_keeps_its_statistics():
    model = nn.Sequential(nn.BatchNorm1d(4).requires_grad_(False), nn.Linear(4, 2))
    train(model, [lambda model: model(5 + torch.randn(9, 4)).square().mean()], passes=4)
    assert not model[0].running_mean.any()
