from itertools import repeat

import pytest
import torch
from torch import nn
from torch.nn import functional

import skerry
from skerry.tasks.objective import Objective
from skerry.trainer.personal import stand_ins
from skerry.trainer.personal.stand_ins import StandIns


@pytest.fixture(autouse=True)
def few(monkeypatch):
    monkeypatch.setattr(stand_ins, "TUNING_BATCHES", 1)
    monkeypatch.setattr(stand_ins, "CHECKING_BATCHES", 2)
    torch.manual_seed(0)


class Typed(nn.Module):
    def __init__(self):
        super().__init__()
        self.types, self.net = nn.Embedding(4, 2), nn.Linear(2, 2)

    def forward(self, rows):
        return self.net(rows[:, :2]) + self.types(rows[:, 2].long())


def test_stand_ins_move_the_readings_and_not_a_category_among_them():
    model, rows = Typed(), torch.column_stack([torch.zeros(64, 2), torch.arange(64) % 4])
    found = StandIns(model, Objective("quantities"), repeat((rows, torch.zeros(64, 2))), None, 0)
    assert found.forgetting() == 0
    model.net.weight.data += 1  # which no real row shows
    assert found.forgetting() > 1


class Coded(nn.Module):
    """Only the code 7 gives the last class, and the site has never logged it."""

    def __init__(self, encoding):
        super().__init__()
        self.table, self.encoding = nn.Embedding.from_pretrained(torch.eye(8), freeze=False), encoding

    def forward(self, readings, codes):
        numbers = {
            "embedding": lambda: self.table(codes),
            "one hot": lambda: functional.one_hot(codes, 8).float(),
            "a bare table": lambda: self.table.weight[codes],
        }[self.encoding]()
        return torch.column_stack([readings[:, 0].tanh(), -readings[:, 0].tanh(), 10 * numbers[:, 7] - 5])


def of_coded(encoding, retired=()):
    batch = torch.randn(72, 3), torch.randint(7, (72,)), torch.randint(2, (72,))
    objective = Objective("classes", None, skerry.Contract(skerry.Classes(retired=retired)))
    return StandIns(model := Coded(encoding), objective, repeat(batch), torch.arange(3) == 2, 0), model


def test_a_fault_that_shows_in_an_embedding_is_checked():
    found, model = of_coded("embedding")
    assert found.can_check and found.forgetting() == 0
    model.table.weight.data[:, 7] -= 1
    assert found.forgetting() > 1


@pytest.mark.parametrize("encoding", ["one hot", "a bare table"])
def test_a_fault_that_no_stand_in_reaches_cannot_be_checked_unless_it_is_retired(encoding):
    assert not of_coded(encoding)[0].can_check
    assert of_coded(encoding, retired=[2])[0].can_check


class Masked(nn.Module):
    def __init__(self):
        super().__init__()
        self.tokens, self.places = nn.Embedding(9, 8), nn.Embedding(5, 8)
        self.layer = nn.TransformerEncoderLayer(8, 2, 16, 0.0, batch_first=True)

    def forward(self, tokens, mask):
        values = self.layer(self.tokens(tokens) + self.places(torch.arange(5)), src_key_padding_mask=mask == 0)
        return (mask[:, None].float() @ values)[:, 0] / mask.sum(1, keepdim=True)


def test_masks_and_positions_are_not_moved():
    batch = torch.randint(9, (12, 5)), torch.ones(12, 5, dtype=torch.int64), torch.zeros(12, 8)
    found = StandIns(Masked(), Objective("quantities"), repeat(batch), None, 0)
    assert [each.shape for each in next(found._tuning)[0].moves] == [(12, 5, 8)]
