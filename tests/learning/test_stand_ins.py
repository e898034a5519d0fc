import copy

import torch
from torch import nn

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
