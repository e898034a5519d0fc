"""In a salvage, rows reach the model as they did in the stuck run."""

import shutil

import pytest
import torch

import skerry
from skerry.daemon.checkpoints import Checkpoint
from skerry.fleet.bundle import Bundle
from skerry.tasks.conversion import screen_of, screened
from skerry.tasks.loading import load_task
from skerry.trainer.tree import flatten, unflatten
from tests.trainer.lone_site import LoneSite

TASK = """
from torch import nn

def build_model():
    return nn.Sequential(nn.Linear(2, 8), nn.ReLU(), nn.Linear(8, 1))

def site_data(site):
    return []
"""


def batch():
    x = 10 + 3 * torch.randn(64, 2)
    x[::5, 1] = 999
    return x, x[:, :1]


@pytest.mark.parametrize("had_screen", [True, False])
def test_a_code_that_passed_in_the_stuck_run_passes_in_its_salvage(tmp_path, monkeypatch, had_screen):
    (task := tmp_path / "task.py").write_text(TASK)
    site = LoneSite(tmp_path, monkeypatch, task, steps=8)
    site.stop_at = 4

    def joined():
        model = load_task(task).build_model()
        return model, skerry.join(site.bundle, model, torch.optim.SGD(model.parameters(), 0), rows=1000)

    model, joining = joined()
    with pytest.raises(SystemExit), joining as run:
        screen_of(model).has_room = True  # as in the first batches of a run with gossip
        screened(model, batch())
        for x, _ in run.batches([batch()] * 8):
            assert x.numpy().max() == 999

    if not had_screen:  # as in 0.3.0
        rest = {name: part for name, part in unflatten(site.last().rest).items() if name != "readings"}
        site.checkpoints.write(Checkpoint(site.last().label, site.last().weights, flatten(rest)))
    stuck = shutil.copytree(site.bundle.state_dir, tmp_path / "stuck")
    site.wipe()
    monkeypatch.setattr(Bundle, "salvaged_state_dir", stuck)
    model, joining = joined()
    with joining:
        assert screened(model, batch())[0].numpy().max() == 999
