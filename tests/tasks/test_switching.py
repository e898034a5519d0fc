import pytest
import torch

from skerry.errors import BadInput
from skerry.tasks.loading import load_task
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


SHARING = """
import torch

BODY = torch.nn.Sequential(torch.nn.Linear(4, 8), torch.nn.BatchNorm1d(8))

def build_model():
    return torch.nn.Sequential(BODY, torch.nn.Linear(8, 2))

def site_data(site):
    return torch.randn(200, 4), torch.randint(2, (200,))
"""


def test_planning_leaves_a_part_that_all_models_share_as_it_was(tmp_path, monkeypatch):
    (path := tmp_path / "sharing.py").write_text(SHARING)
    task = load_task(path)
    monkeypatch.setattr("skerry.tasks.model.load_task", lambda _: task)
    body = task.build_model()[0]
    before = {name: each.clone() for name, each in body.state_dict().items()}
    describe(path, 0)
    torch.testing.assert_close(body.state_dict(), before, rtol=0, atol=0)
    assert body.training
