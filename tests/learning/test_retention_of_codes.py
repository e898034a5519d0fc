"""A fault that only a code or one sensor shows is kept in a month without it, however the model encodes it."""

import copy

import pytest
import torch
from torch import nn
from torch.nn import functional

from skerry.learning.recipe import Recipe
from skerry.learning.retention.twin import Inputs, Twin
from tests.learning.test_retention import child_of, dense

ENCODINGS = {
    "one hot": lambda model, codes: functional.one_hot(codes, 8).float(),
    "compared": lambda model, codes: codes.float()[:, None] == torch.arange(8),
    "scattered": lambda model, codes: torch.zeros(len(codes), 8).scatter_(1, codes[:, None], 1),
    "a layer of its own": lambda model, codes: torch.eye(8)[codes] @ model.table.T,
    "a bare table": lambda model, codes: model.table[codes],
    "a sensor far out": lambda model, codes: torch.cat([torch.randn(len(codes), 7), overheated(codes == 7)], 1),
}


def overheated(is_hot):
    """By eight of its usual spreads, in last month's scale."""
    return 2.5 * (is_hot + torch.randn(len(is_hot)) / 8)[:, None] - 0.5


class Coded(nn.Module):
    def __init__(self, encode):
        super().__init__()
        self.encode, self.table, self.layers = encode, nn.Parameter(torch.eye(8)), dense(4)

    def forward(self, readings, codes):
        return self.layers(torch.cat([readings, self.encode(self, codes)], 1))


def draw(count, alarms):
    """Code 7 is class 3. The others show in three sensors."""
    readings, is_alarm = torch.randn(count, 8), torch.rand(count) < alarms
    labels = readings[:, :3].argmax(1)
    return readings, torch.randint(7, (count,)).masked_fill(is_alarm, 7), labels.masked_fill(is_alarm, 3)


def trained(model, alarms):
    recipe = Recipe(model, None, loss=lambda model, batch: functional.cross_entropy(model(*batch[:2]), batch[2]))
    for step in range(400):
        recipe.step(draw(32, alarms), step / 400)
    return model


def accuracy(model, alarms):
    *inputs, labels = draw(2000, alarms)
    return 100 * float((model(*inputs).argmax(1) == labels).float().mean())


@pytest.mark.parametrize("encoding", ENCODINGS)
def test_a_fault_that_only_a_code_shows_is_kept(encoding):
    torch.manual_seed(0)
    parent = trained(Coded(ENCODINGS[encoding]), 0.2)
    plain, kept = (trained(child_of(parent, keeps=keeps), 0) for keeps in (False, True))
    assert accuracy(kept, 1) > accuracy(parent, 1) - 5 > accuracy(plain, 1)
    assert accuracy(kept, 0) > accuracy(plain, 0) - 2


class Masked(nn.Module):
    def __init__(self):
        super().__init__()
        self.tokens, self.layer = nn.Embedding(9, 6), nn.TransformerEncoderLayer(8, 2, 16, batch_first=True)

    def forward(self, tokens, mask):
        values, places = self.tokens(tokens), torch.linspace(0, 1, 5).expand(len(tokens), 5)
        values = torch.cat([values, places[..., None], torch.zeros_like(values[..., :1])], 2)
        values = self.layer(values, src_key_padding_mask=mask == 0) * mask[..., None]
        return (mask[:, None].float() @ values)[:, 0] / mask.sum(1, keepdim=True)


def test_masks_positions_and_padding_are_not_moved():
    model, rows = Masked(), Inputs(((torch.randint(9, (12, 5)), torch.ones(12, 5, dtype=torch.int64)), {}), 12)
    assert [each.shape for each in Twin(copy.deepcopy(model), model).movable(rows).values()] == [(12, 5, 6)]
