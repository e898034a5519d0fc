"""A parent in raw units that got no scales is refused before the run, and not in the middle of one."""

import pytest
import torch
from safetensors.torch import save_file

from skerry.errors import BadInput
from skerry.ops.task_checks import check_data
from skerry.tasks.model import describe
from skerry.trainer import jobs, site_ranges
from skerry.trainer.daemon_link import Stopped
from tests.trainer import lone_site

TASK = """
import torch

def build_model():
    return torch.nn.Sequential(torch.nn.Linear(8, 64), torch.nn.ReLU(), torch.nn.Linear(64, 2))

def site_data(site):
    return torch.load({rows!r})
"""
REFUSAL = "skerry cannot scale the layer 0"


@pytest.fixture
def site(tmp_path, monkeypatch):
    torch.manual_seed(0)
    (task := tmp_path / "task.py").write_text(TASK.format(rows=str(tmp_path / "rows.pt")))
    exec(task.read_text(), names := {})
    old = names["build_model"]()
    old[0].bias.data -= 100 * old[0].weight.data.sum(1)
    save_file(old.state_dict(), parent := tmp_path / "old.safetensors")
    monkeypatch.setattr(lone_site, "describe", lambda task, seed, _: describe(task, seed, parent))
    site = lone_site.LoneSite(tmp_path, monkeypatch, task, steps=100, init_from=str(parent))
    labels = (torch.arange(2000) % 50 == 0).long()
    torch.save((100 + torch.randn(2000, 8) + 3 * labels[:, None], labels), tmp_path / "rows.pt")
    return site


def test_doctor_refuses_it_as_the_node_does(site):
    for check in check_data, lambda bundle: jobs.train(bundle, "cpu"):
        with pytest.raises(BadInput, match=REFUSAL):
            check(site.bundle)


def test_a_run_that_a_milder_check_let_begin_goes_on(site, monkeypatch):
    site.stop_at = 2
    with monkeypatch.context() as earlier, pytest.raises(Stopped):
        earlier.setattr(site_ranges, "site_refusal", lambda *_, **__: None)
        jobs.train(site.bundle, "cpu")
    site.stop_at = 4
    with pytest.raises(Stopped):
        jobs.train(site.bundle, "cpu")
    assert site.last().label.steps == 4 and "training rows" in check_data(site.bundle)
