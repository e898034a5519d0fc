"""What a site says of its own model, for a seal from which it may be missing."""

import pytest
import torch

import skerry
from skerry.formats.class_means import decode_means
from skerry.formats.score import Metric
from skerry.formats.tally import Tally
from skerry.learning.own_points import most_points
from skerry.trainer.daemon_link import Stopped
from skerry.trainer.initial import build_model, site_task
from skerry.trainer.jobs import run_job
from skerry.trainer.own_score import OwnScore
from skerry.trainer.scoring import site_info
from tests.trainer.lone_site import LoneSite

TASK = """
import torch

def build_model():
    return torch.nn.Linear(4, 4)

def rows(count, told):
    random = torch.Generator().manual_seed(count)
    labels, others = torch.randint(4, (2, count), generator=random)
    shown = torch.where(torch.rand(count, generator=random) < told, labels, others)
    return torch.eye(4)[shown] + 0.1 * torch.randn(count, 4, generator=random), labels

def site_data(site):
    return rows(20_000, 0.6)  # 70% can be got right

def {hook}(site):
    return rows({heldout_rows}, 0.2)  # and 40%
"""


def lone_site(folder, monkeypatch, hook="site_heldout", heldout_rows=1000, **more):
    (task := folder / "task.py").write_text(TASK.format(hook=hook, heldout_rows=heldout_rows))
    monkeypatch.setattr("skerry.trainer.own_score.SPOTCHECK_SHARE", float("inf"))
    site = LoneSite(folder, monkeypatch, task, steps=320, **more)
    site.stop_at = 270
    return site


def test_a_checkpoint_has_the_models_scores_on_both_kinds_of_rows(tmp_path, monkeypatch):
    site = lone_site(tmp_path, monkeypatch)
    assert not run_job("train", site.bundle)
    scores = site.last().label.own_scores
    assert 68 < scores.withheld < 90 and 38 < scores.heldout < 50


@pytest.mark.parametrize("rows", [{"hook": "heldout"}, {"heldout_rows": 40}])
def test_the_fleets_rows_and_too_few_of_its_own_give_no_score(tmp_path, monkeypatch, rows):
    site = lone_site(tmp_path, monkeypatch, **rows)
    assert not run_job("train", site.bundle)
    assert site.last().label.own_scores.heldout == 100


def test_a_loop_has_a_score_on_withheld_and_held_out_rows_and_its_model_never_meets_them(tmp_path, monkeypatch):
    task = site_task((site := lone_site(tmp_path, monkeypatch)).bundle)
    model, data, sizes = task.build_model(), task.site_data(site_info(site.bundle)), set()
    optimizer = torch.optim.Adam(model.parameters(), 0.03)
    with pytest.raises(Stopped), skerry.join(site.bundle, model, optimizer, rows=len(data)) as run:
        for features, labels in run.batches(torch.utils.data.DataLoader(data, 16, shuffle=True)):
            if run.steps == 100:
                model.register_forward_hook(lambda _, __, outputs: sizes.add(len(outputs)))
            optimizer.zero_grad()
            torch.nn.functional.cross_entropy(model(features), labels).backward()
            optimizer.step()
    scores = site.last().label.own_scores
    assert 60 < scores.withheld < 90 and 38 < scores.heldout < 50 and max(sizes) == 16


@pytest.mark.parametrize(("steps", "age"), [(100, 0.01), (10, 0.5)], ids=["it trains on", "it takes its peers' model"])
def test_an_old_score_says_nothing_of_a_model_that_has_learned_much_since(tmp_path, monkeypatch, steps, age):
    bundle = lone_site(tmp_path, monkeypatch).bundle
    (own := OwnScore(bundle, build_model(bundle, site_task(bundle)))).look(0.01, 10, 0.01)
    assert own.at(10, 0.01).heldout < 50 and own.at(steps, age) is None


@pytest.mark.parametrize(("name", "points"), [(None, 92), ("accuracy", 92), ("balanced_accuracy", 51)])
def test_the_score_is_the_plans_and_allows_for_chance(name, points):
    assert round(most_points(Tally("classes", [[900, 0], [900, 100]]), 1000, name and Metric.named(name))) == points


def test_a_checkpoint_has_the_means_of_the_classes_that_have_trained(tmp_path, monkeypatch):
    site = lone_site(tmp_path, monkeypatch)
    assert not run_job("train", site.bundle)
    assert sorted(decode_means(site.last().label.class_means)) == [0, 1, 2, 3]
