"""A site's made rows show whether a candidate has lost a class that only the parent knows."""

import copy
from types import SimpleNamespace

import pytest
import torch

from skerry.merge.seal.verdict import FORGETS
from skerry.tasks.model import state_of
from skerry.trainer.aligning.parents_classes import with_made_rows
from skerry.trainer.initial import build_model, site_task
from tests.merge.test_verdict import recalls
from tests.merge.verdicts import judged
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


@pytest.mark.parametrize("scale", [1, 100], ids=["as they are", "a loop scales its rows"])
@pytest.mark.parametrize(("classes", "trouble"), [(2, FORGETS), (3, None)])
def test_a_gain_ships_only_if_the_candidate_has_kept_the_class(tmp_path, monkeypatch, classes, trouble, scale):
    (task := tmp_path / "task.py").write_text(TASK)
    bundle = LoneSite(tmp_path, monkeypatch, task, steps=1).bundle
    torch.manual_seed(0)
    parent, (features, labels) = trained(build_model(bundle, site_task(bundle)), 3), rows(2)

    def judging():
        yield parent(features)
        return recalls([500, 500, 0, 0], 0.9, 0.93)

    gradients = SimpleNamespace(judging=[(scale * features, labels)])
    states = {"parent": state_of(parent), "average": state_of(parent), "final": state_of(trained(parent, classes))}
    next(steps := with_made_rows(judging(), bundle, parent, gradients, states))
    with pytest.raises(StopIteration) as end:
        next(steps)
    _, made, tried = end.value.value.made.sums
    assert made[2] > tried[2] / 4 and tried[3] > 0 == made[3]
    assert judged(end.value.value).trouble == trouble
