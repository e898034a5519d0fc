"""A model with random values outside its state dict, in a run that was planned before such models were refused."""

import pytest
import torch
from msgspec.structs import replace

from skerry.daemon.folder import StateFolder
from skerry.ops.fetch import planned_weights
from skerry.storage.records import Record
from skerry.tasks import model as models
from skerry.tasks.loading import load_task
from skerry.tensors.files import write_state
from skerry.trainer.scoring import score_final_model
from tests.trainer.lone_site import LoneSite

TASK = """
import torch
from torch import nn

class Net(nn.Linear):
    def forward(self, x):
        return super().forward(x @ self.projection)

def build_model():
    (model := Net(32, 6)).projection = torch.randn(12, 32, {generator})
    return model

def heldout():
    return torch.load({rows!r})

def site_data(site):
    return heldout()
"""


def bundle_of(folder, monkeypatch, generator=""):
    """Its held-out rows are labelled by the model that sites train."""
    monkeypatch.setattr(models, "_check_state_suffices", lambda *_: None)
    (folder / "task.py").write_text(TASK.format(generator=generator, rows=str(folder / "rows.pt")))
    features = torch.randn(300, 12)
    torch.save((features, torch.arange(300) % 6), folder / "rows.pt")
    bundle = LoneSite(folder, monkeypatch, folder / "task.py", steps=10).bundle
    model = models.unconverted_model(load_task(folder / "task.py"), bundle.plan.seed)
    torch.save((features, model(features).argmax(1)), folder / "rows.pt")
    write_state(bundle.final_path, bundle.plan.layout.plain, models.state_of(model))
    return bundle


def test_a_site_scores_the_model_that_it_trained(tmp_path, monkeypatch):
    bundle = bundle_of(tmp_path, monkeypatch)
    score_final_model(bundle)
    assert Record(StateFolder(bundle.state_dir).score, bundle.stamp).read()["accuracy"] == 100


@pytest.mark.parametrize("generator", ["", "generator=torch.Generator().manual_seed(0)"])
def test_fetch_names_the_seed_if_the_file_needs_it(tmp_path, monkeypatch, caplog, generator):
    bundle = bundle_of(tmp_path, monkeypatch, generator)
    bundle.plan = replace(bundle.plan, version=2)
    planned_weights(bundle)
    assert (f"seeded with {bundle.plan.seed}" in caplog.text) == (not generator)
