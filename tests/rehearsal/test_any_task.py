"""A regression in raw units with some bad rows and no `steps`, from the fleet file to the report."""

import json

import pytest

from tests.rehearsal.rehearsals import Rehearsal, skerry, statuses

TASK = """
import torch
from torch import nn

def rows(count, seed):
    x = torch.randn(count, 4, generator=torch.Generator().manual_seed(seed))
    return 1500 + 100 * x, torch.stack([60 + 5 * x[:, 0] * x[:, 1].tanh(), 2000 + 300 * x[:, 2]], 1)

class Log(torch.utils.data.Dataset):
    def __init__(self, site): self.x, self.y = rows(20_000 if site.index else 500, 1 + site.index)
    def __len__(self): return len(self.x)
    def __getitem__(self, index): return self.x[index] / (index != 77), self.y[index]

def build_model(): return nn.Sequential(nn.Linear(4, 64), nn.ReLU(), nn.Linear(64, 2))
def site_data(site): return Log(site)
def heldout(): return rows(1000, 0)
"""
pytestmark = pytest.mark.xdist_group("any task")


def rehearse(folder, metric):
    (folder / "task.py").write_text(TASK)
    tables = {"run": {"task": "task.py", "budget": "2 MB"}, "training": {"steps": None, "metric": metric}}
    return Rehearsal(folder, options=["--baseline"], sites=4, duration="40s", **tables)


@pytest.fixture(scope="module")
def run(tmp_path_factory):
    return rehearse(tmp_path_factory.mktemp("run"), "rmse")


def test_it_is_scored_against_a_baseline_that_has_learned_it_too(run):
    assert run.summary["metric"] == {"name": "rmse", "better": "lower"}
    assert run.summary["score"]["r2"] > 90
    assert json.loads((run.out / "baseline.json").read_text())["score"]["r2"] > 98
    assert statuses(run.out)["accuracy"] != "not checked"


def test_the_headline_shows_over_time(run):
    site = run.record.sites[1]
    scores = [point.score for point in site.snapshot.history if point.score is not None]
    assert scores[-1] < scores[0]
    assert "rmse" in skerry("status", site.folder).stdout
    assert skerry("report", run.out).returncode == 0
    assert "rmse over time" in (run.out / "report.html").read_text()


def test_skipped_rows_are_in_the_summary_and_the_status(run):
    assert 1 <= run.summary["skipped_rows"] <= 4
    assert "row 77: it holds NaN" in skerry("status", run.record.sites[0].folder).stdout


def test_a_metric_that_the_task_lacks_is_refused_before_the_run(tmp_path):
    with pytest.raises(AssertionError, match=r'no number named "rsme".*r2, rmse'):
        rehearse(tmp_path, "rsme")


def test_the_final_model_is_scored_by_the_loss_that_the_fleet_file_states(tmp_path):
    """Class labels that a file holds as floats, which only `loss = "classes"` tells from quantities."""
    (tmp_path / "task.py").write_text(
        "from skerry.tasks import tiny\n"
        "build_model = tiny.build_model\n"
        "def _floats(rows): return rows[0], rows[1].astype('float32')\n"
        "def site_data(site): return _floats(tiny.site_data(site))\n"
        "def heldout(fleet): return _floats(tiny.heldout(fleet))\n"
    )
    run = Rehearsal(tmp_path, sites=4, duration="20s", run={"task": "task.py"}, training={"loss": "classes"})
    assert run.summary["accuracy"] > 100 / 12
