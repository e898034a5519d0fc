import pytest

from skerry.errors import BadInput
from skerry.tasks.model import describe

TASK = """
import torch

class Adapted(torch.nn.Linear):
    def __init__(self):
        super().__init__(4, 2)
        self.adapter = torch.nn.Parameter(torch.zeros(2, 4))

    def train(self, mode=True):
        if {merges} and mode != self.training:
            self.weight.data += (-1 if mode else 1) * self.adapter.data
        return super().train(mode)

    def forward(self, rows):
        return super().forward(rows) + (rows @ self.adapter.T if self.training or not {merges} else 0)

def build_model():
    return Adapted()

def site_data(site):
    return torch.randn(200, 4), torch.randint(2, (200,))
"""


def test_a_model_whose_eval_merges_an_adapter_is_refused_and_the_remedy_works(tmp_path):
    for name, merges in ("merging.py", True), ("plain.py", False):
        (tmp_path / name).write_text(TASK.format(merges=merges))
    with pytest.raises(BadInput, match=r"eval\(\) changes its weight.*merge_weights=False"):
        describe(tmp_path / "merging.py", 0)
    assert "adapter" in [each.name for each in describe(tmp_path / "plain.py", 0)[0].tensors]
