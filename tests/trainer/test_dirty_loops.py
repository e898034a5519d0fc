"""A user's loop gets its rows as they are, but for those outside `target_range`, and survives a wild cell."""

import pytest
import torch
from torch import nn
from torch.utils.data import DataLoader, TensorDataset

import skerry
from skerry.errors import BadInput
from skerry.tasks.loading import load_task
from skerry.trainer import jobs
from skerry.trainer.daemon_link import Stopped
from skerry.trainer.pace import Pace
from tests.trainer.lone_site import LoneSite

TASK = """
import torch
from torch import nn

def build_model():
    return nn.Sequential(nn.Linear(2, 16), nn.ReLU(), nn.Linear(16, 1))

def site_data(site):
    x = 10 + 3 * torch.randn(2000, 2, generator=torch.Generator().manual_seed(0))
    y = 100 * x[:, :1] - 50 * x[:, 1:] + 2000
    y[7::20] = -9999 if site is None or site.count > 1 else y[7::20]  # not where the run is planned
    return x, y
"""
SPIKES = TASK.replace("y[7::20] = -9999", "x[::100, 0] = torch.linspace(5e4, 1e6, 20)").replace(
    "y[7::20]", "x[::100, 0]"
)
IN_KW = [0, 5000]


def rows(folder):
    return load_task(folder / "task.py")._module.site_data(None)


def lone(folder, monkeypatch, stop_at=600, **training):
    (folder / "task.py").write_text(TASK)
    site = LoneSite(folder, monkeypatch, folder / "task.py", steps=10_000, align=False, **training)
    site.stop_at = stop_at
    return site


def looped(site, x, y, build=lambda weights: torch.optim.Adam(weights, 0.01)):
    """The model, and the batches that the loop got."""
    model, batches = load_task(site.bundle.task).build_model(), []
    optimizer = build(model.parameters())
    with pytest.raises(Stopped), skerry.join(site.bundle, model, optimizer, rows=len(x)) as run:
        for batch in run.batches(DataLoader(TensorDataset(x, y), 20, shuffle=True)):
            batches.append(batch)
            optimizer.zero_grad()
            nn.functional.mse_loss(model(batch[0]), batch[1]).backward()
            optimizer.step()
    return model, batches


def unexplained(model, x, y):
    return float((model(x) - y).detach().square().mean() / y.var())


@pytest.mark.parametrize("optimizer", [torch.optim.Adam, torch.optim.SGD])
@pytest.mark.parametrize("place", [0, 1])
def test_a_loop_meets_a_wild_cell_as_it_is_and_goes_on_learning(tmp_path, monkeypatch, optimizer, place):
    site, (x, y) = lone(tmp_path, monkeypatch), rows(tmp_path)
    sound = x[y[:, 0] > 0], y[y[:, 0] > 0]
    dirty = [each.clone() for each in sound]
    dirty[place][5, 0] = 999999
    model, batches = looped(site, *dirty, lambda weights: optimizer(weights, 0.01))
    assert max(batch[place].max() for batch in batches) == 999999
    assert unexplained(model, *sound) < 0.05 and not site.statuses[-1].rollbacks
    assert "far from" in site.statuses[-1].data_notes[0]


def test_so_it_does_in_any_order_of_its_rows(tmp_path, monkeypatch):
    site, (x, y) = lone(tmp_path, monkeypatch), rows(tmp_path)
    x, y = x[y[:, 0] > 0], y[y[:, 0] > 0]
    (dirty := x.clone())[5, 0] = 999999
    torch.manual_seed(0)
    model, _ = looped(site, dirty, y, lambda weights: torch.optim.SGD(weights, 0.01))
    assert unexplained(model, x, y) < 0.05


def test_a_loop_that_meets_far_targets_stops_and_names_the_line_to_add(tmp_path, monkeypatch):
    site = lone(tmp_path, monkeypatch)
    with pytest.raises(BadInput, match=r"site-0.*-9999.*Add target_range"):
        looped(site, *rows(tmp_path))
    assert site.statuses[-1].state == "failed" and site.last() is None
    assert "Add target_range" in site.statuses[-1].problem and "9999" not in site.statuses[-1].problem


def test_a_loop_gets_no_row_outside_the_range_and_its_site_counts_them(tmp_path, monkeypatch):
    site, (x, y) = lone(tmp_path, monkeypatch, target_range=IN_KW), rows(tmp_path)
    model, batches = looped(site, x, y)
    given = {tuple(row) for batch in batches for row in torch.cat(batch, 1).tolist()}
    assert given == {tuple(row) for row in torch.cat([x, y], 1)[y[:, 0] > 0].tolist()}
    assert unexplained(model, x[y[:, 0] > 0], y[y[:, 0] > 0]) < 0.02
    assert site.last().label.left_out == 100 and site.statuses[-1].data_notes[0].startswith("100 row(s) were left out")


@pytest.mark.parametrize("real", [None, IN_KW])
def test_a_task_stops_before_its_first_step_or_leaves_those_rows_out(tmp_path, monkeypatch, real):
    monkeypatch.setattr(torch, "set_flush_denormal", bool)
    site = lone(tmp_path, monkeypatch, stop_at=50, **({"target_range": real} if real else {}))
    failure = jobs.run_job("train", site.bundle)
    if real:
        assert failure is None and (site.last().label.left_out, site.last().label.weight) == (100, 1900)
        assert not site.statuses[-1].skips
    else:
        assert "Add target_range" in failure.problem and site.last() is None
        assert (site.bundle.state_dir / "joined").exists()  # so its node stays, and tries again


PULLED = pytest.mark.xfail(strict=True, raises=AssertionError, reason="clamped spikes still pull the fit")


@pytest.mark.parametrize("steps", [pytest.param(650, marks=PULLED), 799])  # the rate ends with the second
def test_a_site_with_huge_spikes_that_plan_has_not_seen_is_refused_and_learns_with_the_printed_line(
    tmp_path, monkeypatch, steps
):
    models, build = [], jobs.build_model
    monkeypatch.setattr(jobs, "build_model", lambda *arguments: models.append(build(*arguments)) or models[0])
    monkeypatch.setattr(torch, "set_flush_denormal", bool)
    monkeypatch.setattr(Pace, "due_s", lambda *_: 0.0)  # the lone site's clock never reaches the last steps
    (task := tmp_path / "task.py").write_text(SPIKES)
    site = LoneSite(tmp_path, monkeypatch, task, steps=800, align=False)
    site.stop_at = 10  # if it is not refused
    failure = jobs.run_job("train", site.bundle)
    assert failure and "feature 0 has far values" in failure.problem
    line = failure.detail.rpartition("with: ")[2]
    task.write_text(f"{SPIKES}\nimport skerry\nplain = build_model\ndef build_model():\n model = plain()\n {line}")
    (second := tmp_path / "second").mkdir()
    models.clear()
    site = LoneSite(second, monkeypatch, task, steps=800, align=False)
    site.stop_at = steps
    assert jobs.run_job("train", site.bundle) is None
    assert unexplained(models[0], *(each[1::2] for each in rows(tmp_path))) < 0.02
