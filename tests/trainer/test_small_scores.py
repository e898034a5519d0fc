"""No score leaves a site unless enough rows hide each other in it."""

import json
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from skerry.formats.manifest import Excluded
from skerry.formats.plan import TrainingPlan
from skerry.formats.score import pooled_scores
from skerry.trainer import scoring
from tests.tasks.test_valid_pytorch import SITE, task_with

TRAINING = TrainingPlan(1, 32, 1.0, least_rows=16)
MOSTLY_GAPS = "X[15:] = torch.nan\ndef site_heldout(site): return torch.utils.data.StackDataset(X, Y)"


def sent_score(folder, monkeypatch, task, excluded=()):
    monkeypatch.setattr(scoring, "site_task", lambda _: task)
    monkeypatch.setattr(scoring, "site_info", lambda _: SITE)
    monkeypatch.setattr(scoring, "read_state", lambda _: task.build_model().state_dict())
    monkeypatch.setattr(scoring, "load_state", lambda *_: None)
    monkeypatch.setattr(
        scoring,
        "read_manifest",
        lambda _: SimpleNamespace(contributors=(), is_average=True, average_digest=None, excluded=excluded),
    )
    bundle = Mock(state_dir=folder, stamp="run", **{"plan.training": TRAINING, "plan.seed": 0})
    bundle.name = SITE.name
    scoring.score_final_model(bundle)
    return json.loads((folder / "score.json").read_text())


@pytest.mark.parametrize(
    ("more", "is_sent"),
    [
        ("def site_heldout(site): return X[:16], Y[:16]", True),
        ("def site_heldout(site): return X[:15], Y[:15]", False),
        (MOSTLY_GAPS, False),
        ("def heldout(): return X[:15], Y[:15]", True),
    ],
)
def test_a_score_needs_enough_usable_rows_if_they_are_the_sites_own(tmp_path, monkeypatch, more, is_sent):
    task = task_with(tmp_path, more)
    assert ("accuracy" in sent_score(tmp_path, monkeypatch, task)) == is_sent
    assert bool(scoring.Spotcheck(task, SITE, None, 16).scores(task.build_model(), 0.0)) == is_sent


@pytest.mark.parametrize("excluded", [(), [Excluded(SITE.name, "its readings are far from the fleet's")]])
def test_the_rows_of_an_excluded_site_are_in_no_pooled_score(tmp_path, monkeypatch, excluded):
    sent = sent_score(tmp_path, monkeypatch, task_with(tmp_path, "def site_heldout(site): return X, Y"), excluded)
    assert "accuracy" in sent and ("accuracy" in pooled_scores([sent])) == (not excluded)


def test_a_held_out_row_that_raises_does_not_cost_a_site_its_score(tmp_path, monkeypatch):
    more = """
X[7, 0] = 999
def site_heldout(site): return X[:40], Y[:40]
class Strict(nn.Linear):
    def forward(self, x):
        assert x.max() < 999
        return super().forward(x)
def build_model(): return Strict(4, 2)
"""
    assert sent_score(tmp_path, monkeypatch, task_with(tmp_path, more))["rows"] == 39


def test_a_site_that_is_too_small_to_train_sends_no_score(tmp_path, monkeypatch):
    task = task_with(tmp_path, "def site_heldout(site): return X, Y")
    assert "accuracy" not in sent_score(tmp_path, monkeypatch, task, [Excluded(SITE.name, TRAINING.too_few_rows)])
