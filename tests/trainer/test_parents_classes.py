"""A site's made rows show whether a candidate has lost a class that only the parent knows."""

import copy
from types import SimpleNamespace

import pytest
import torch

from skerry.fleet.bundle import Bundle
from skerry.formats.plan import TrainingPlan
from skerry.formats.reporting import scorecard
from skerry.formats.scorecard import Unjudged
from skerry.formats.setbacks import setbacks
from skerry.learning.align.parents_classes import add_made_rows
from skerry.tasks.model import state_of
from skerry.trainer.aligning.judging import maker_of
from skerry.trainer.initial import build_model, site_task
from tests.contracts import stating
from tests.merge.test_verdict import recalls
from tests.trainer.lone_site import LoneSite

TASK = """
import torch

def build_model():
    return torch.nn.Sequential(torch.nn.Linear(12, 64), torch.nn.ReLU(), torch.nn.Linear(64, 4))  # one is spare

def site_data(site):
    return torch.randn(1000, 12), torch.randint(2, (1000,))
"""


def rows(classes):
    labels = torch.randint(classes, (64,))
    return torch.randn(64, 12) + 2 * (torch.arange(12) // 4 == labels[:, None]), labels


def trained(model, classes):
    optimizer = torch.optim.AdamW((model := copy.deepcopy(model).eval()).parameters(), 0.02, weight_decay=0.5)
    for features, labels in map(rows, [classes] * 300):
        optimizer.zero_grad()
        torch.nn.functional.cross_entropy(model(features), labels).backward()
        optimizer.step()
    return model


@pytest.mark.parametrize("scale", [1, 100], ids=["as they are", "the loss scales its rows"])
@pytest.mark.parametrize(("classes", "trouble"), [(2, True), (3, False)])
def test_the_scorecard_shows_whether_the_candidate_has_kept_the_class(tmp_path, monkeypatch, classes, trouble, scale):
    (task := tmp_path / "task.py").write_text(TASK + stating("Classes()", f"split=lambda b: (b[0] / {scale}, b[1])"))
    bundle = LoneSite(tmp_path, monkeypatch, task, steps=1).bundle
    torch.manual_seed(0)
    parent, (features, labels) = trained(build_model(bundle, site_task(bundle)), 3), rows(2)

    sums = recalls([500, 500, 0, 0], 0.9, 0.93)

    gradients = SimpleNamespace(judging=[(scale * features, labels)], objective=site_task(bundle).meaning)
    states = {"parent": state_of(parent), "average": state_of(parent), "final": state_of(trained(parent, classes))}
    found = add_made_rows(sums, maker_of(bundle, parent), parent, gradients, states)
    _, made, tried, *_ = found.made.sums
    assert made[2] > tried[2] / 2 and tried[3] > 0 == made[3]
    card = scorecard(found, bundle.plan.training, ["north"])
    assert [each.name for each in card.made] == ["2"] and bool(setbacks(card)) == bool(trouble)
    assert not setbacks(scorecard(found.without_candidate(), bundle.plan.training, ["north"]))


CODED = """
import torch

class Coded(torch.nn.Linear):
    def forward(self, readings, codes):
        return super().forward(torch.cat([readings, (codes == 7)[:, None]], 1))

def build_model():
    return Coded(13, 3)

def site_data(site):
    return torch.utils.data.TensorDataset(torch.randn(1000, 12), *torch.randint(2, (2, 1000)))
"""


@pytest.mark.parametrize("codes", [torch.int64, torch.float32], ids=str)
@pytest.mark.parametrize("trouble", [True, False], ids=["lost", "kept"])
def test_the_scorecard_shows_whether_a_class_that_only_a_code_shows_is_lost(tmp_path, monkeypatch, codes, trouble):
    sums = coded_sums(tmp_path, monkeypatch, Unjudged(), codes, trouble)
    assert bool(setbacks(scorecard(sums, TrainingPlan(1, 32, 1.0), ["north"]))) == trouble


def coded_sums(tmp_path, monkeypatch, unjudged, codes, trouble):
    (task := tmp_path / "task.py").write_text(CODED)
    bundle = LoneSite(tmp_path, monkeypatch, task, steps=1).bundle
    manifest = SimpleNamespace(scorecard=unjudged and SimpleNamespace(unjudged=unjudged, classes=()))
    monkeypatch.setattr(Bundle, "readable_parent", lambda _: "parent")
    monkeypatch.setattr("skerry.learning.align.parents_classes.read_manifest", lambda _: manifest)
    torch.manual_seed(0)
    parent, (features, labels) = build_model(bundle, site_task(bundle)).eval(), rows(2)
    parent.weight.data[:] = torch.block_diag(torch.ones(4), torch.ones(4), torch.tensor([0, 0, 0, 0, 99.0]))
    parent.bias.data[2] = -60

    sums = recalls([500, 500, 0], 0.8, 0.86, 4)

    gradients = SimpleNamespace(
        judging=[(features, torch.zeros(64, dtype=codes), labels)], objective=site_task(bundle).meaning
    )
    states = {"parent": state_of(parent), "average": state_of(parent)}
    if trouble:
        parent.weight.data[2] = 0
    states |= {"final": state_of(parent)}
    found = add_made_rows(sums, maker_of(bundle, parent), parent, gradients, states)
    return found
