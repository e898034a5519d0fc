"""Two weights that the plan holds apart, and that a forward pass or a loop then ties."""

import pytest
import torch
from torch import nn

import skerry
from skerry.errors import BadInput
from skerry.tasks.loading import load_task
from skerry.tasks.model import describe
from tests.trainer.lone_site import LoneSite

TASK = """
import torch
from torch import nn

class Net(nn.Module):
    def __init__(self):
        super().__init__()
        self.encoder, self.decoder = nn.Linear(8, 8), nn.Linear(8, 8)

    def forward(self, x):
        {line}
        return self.decoder(self.encoder(x).relu())

def build_model():
    return Net()

def site_data(site):
    return torch.randn(100, 8), torch.randn(100, 8)
"""
TIES = ["self.decoder.weight.data = self.encoder.weight.data" + view for view in ("", ".t()")]
REFUSAL = r"decoder\.weight and encoder\.weight"


def task_with(folder, line):
    (folder / "task.py").write_text(TASK.format(line=line))
    return folder / "task.py"


@pytest.mark.parametrize("tie", TIES)
def test_a_tie_in_forward_is_refused_by_name(tmp_path, tie):
    with pytest.raises(BadInput, match=REFUSAL):
        describe(task_with(tmp_path, tie), 0)


def test_a_copy_in_forward_is_no_tie(tmp_path):
    layout, _, _ = describe(task_with(tmp_path, TIES[1] + ".clone()"), 0)
    assert not layout.untraced


@pytest.mark.parametrize("tie", [*TIES, "self.decoder.weight = self.encoder.weight"])
def test_a_tie_inside_join_gets_into_no_checkpoint(tmp_path, monkeypatch, tie):
    site = LoneSite(tmp_path, monkeypatch, task := task_with(tmp_path, "pass"), steps=400)
    site.stop_at, model = 10, load_task(task).build_model()
    optimizer = torch.optim.SGD(model.parameters(), 0.01)
    with pytest.raises(BadInput, match=REFUSAL), skerry.join(site.bundle, model, optimizer, rows=100) as run:
        exec(tie, {"self": model})
        for rows in run.batches(torch.utils.data.DataLoader(torch.randn(100, 8), 16)):
            optimizer.zero_grad()
            nn.functional.mse_loss(model(rows), rows).backward()
            optimizer.step()
    assert site.last() is None
