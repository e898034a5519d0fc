"""A forward pass may write to the weights, as a lookup with `max_norm` or a layer that bounds itself does."""

import pytest

from skerry.daemon.folder import StateFolder
from skerry.errors import RunFailed
from skerry.tasks.loading import load_task
from skerry.tasks.model import initial_model, layout_of
from skerry.trainer import initial
from tests.trainer import task as plain_task
from tests.trainer.lone_site import LoneSite

TASK = """
import torch
from torch import nn

class Codes(nn.Module):
    def __init__(self):
        super().__init__()
        self.table, self.head = nn.Embedding(50, 16), nn.Linear(200, 3)
        self.first, self.second = nn.Linear(4, 200), nn.Linear(200, 200)

    def forward(self, codes, readings):
        {line}
        hidden = self.second(self.first(readings).relu()).relu()
        return self.head(hidden) + nn.functional.embedding(codes, self.table.weight)[:, :3]

def build_model():
    return Codes()

def site_data(site):
    return torch.utils.data.TensorDataset(torch.randint(50, (64,)), torch.randn(64, 4), torch.randint(3, (64,)))
"""


def written(folder, line):
    (folder / "task.py").write_text(TASK.format(line=line))
    return folder / "task.py"


@pytest.mark.parametrize(
    "line",
    [
        "nn.functional.embedding(codes, self.table.weight, max_norm=1.0)",
        "self.first.weight.data.clamp_(min=0)",
        "self.head.weight.data = self.head.weight.data.renorm(2, 0, 0.25)",
    ],
)
def test_a_site_stores_the_planned_weights_whatever_a_forward_pass_writes(tmp_path, monkeypatch, line):
    bundle = LoneSite(tmp_path, monkeypatch, written(tmp_path, line), steps=8).bundle
    initial.build_model(bundle, initial.site_task(bundle))
    assert StateFolder(bundle.state_dir).initial_weights(bundle.plan) is not None


@pytest.mark.parametrize(
    ("line", "is_free"),
    [
        ("self.first.weight.data.clone().clamp_(-9, 9)", True),
        ("self.first.weight.data.clamp_(-9, 9)", False),
        ("self.first.weight.data[100:].clamp_(-9, 9)", False),
        ("torch.clamp(self.first.weight.data, -9, 9, out=self.first.weight.data)", False),
        ("self.first.weight.data = self.first.weight.data.renorm(2, 0, 9)", False),
    ],
)
def test_a_weight_with_a_bound_that_it_has_yet_to_reach_is_neither_cut_nor_standardised(tmp_path, line, is_free):
    structure = layout_of(initial_model(load_task(str(written(tmp_path, line))), 0)).structure
    assert ("first.weight" in {cut.weight for cut in structure.cuts}) == is_free
    assert ("first" in {each.modules[0] for each in structure.scalings}) == is_free


def test_initial_weights_that_cannot_be_read_back_are_an_error_and_no_wait(tmp_path, monkeypatch):
    bundle, writes = LoneSite(tmp_path, monkeypatch, plain_task.__file__, steps=8).bundle, iter(range(3))
    monkeypatch.setattr(initial, "write_state", lambda *_: next(writes))
    with pytest.raises(RunFailed, match="initial weights"):
        initial.initial_weights(bundle)
