import copy
from dataclasses import replace

import pytest
import torch
from torch import nn
from torch.nn import functional

from skerry.learning.personal.stand_ins import StandIns
from skerry.learning.personal.twin import Inputs, Twin


class Typed(nn.Module):
    def __init__(self):
        super().__init__()
        self.types, self.net = nn.Embedding(4, 2), nn.Linear(2, 2)

    def forward(self, rows):
        return self.net(rows[:, :2]) + self.types(rows[:, 2].long())


def test_stand_ins_move_the_readings_and_not_a_category_among_them():
    torch.manual_seed(0)
    model, rows = Typed(), torch.column_stack([torch.zeros(64, 2), torch.arange(64) % 4])
    stand_ins = StandIns(Twin(copy.deepcopy(model), model), Inputs(((rows,), {}), 64), [torch.full((2, 3), 5.0)], 0)
    assert stand_ins.forgetting() == 0
    model.net.weight.data += 1  # which no real row shows
    assert stand_ins.forgetting() > 1


ENCODINGS = {
    "one hot": lambda model, codes: functional.one_hot(codes, 8).float(),
    "compared": lambda model, codes: codes.float()[:, None] == torch.arange(8),
    "scattered": lambda model, codes: torch.zeros(len(codes), 8).scatter_(1, codes[:, None], 1),
    "a bare table": lambda model, codes: model.table[codes],
}


class Coded(nn.Linear):
    def __init__(self, encode):
        super().__init__(11, 2)
        self.encode, self.table = encode, nn.Parameter(torch.eye(8))

    def forward(self, readings, codes):
        return super().forward(torch.cat([readings, self.encode(self, codes)], 1))


@pytest.mark.parametrize("encoding", ENCODINGS)
def test_a_codes_numbers_can_be_moved_however_the_model_encodes_it(encoding):
    model, rows = Coded(ENCODINGS[encoding]), Inputs(((torch.randn(12, 3), torch.randint(8, (12,))), {}), 12)
    values = (twin := Twin(copy.deepcopy(model), model)).movable(rows)
    moves = {key: torch.ones(each.shape) for key, each in values.items() if each.shape == (12, 8)}
    change = twin.parent(replace(rows, moves=moves)) - twin.parent(rows)
    torch.testing.assert_close(change, model.weight[:, 3:].sum(1).expand(12, 2))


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
