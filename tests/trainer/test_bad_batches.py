"""A batch that is left out leaves no trace, and a row that is left out gives its site no weight."""

import pytest
import torch
from torch import nn

import skerry
from skerry.tasks.loading import load_task
from skerry.trainer import jobs
from skerry.trainer.buffer_undo import BufferUndo
from skerry.trainer.daemon_link import Stopped
from skerry.trainer.run import Run
from tests.trainer.lone_site import LoneSite
from tests.trainer.loops import loader_of

TASK = """
import torch
from torch import nn

def build_model():
    return nn.Sequential(nn.Linear(4, 16), nn.BatchNorm1d(16), nn.ReLU(), nn.Linear(16, 2))

def site_data(site):
    x = torch.randn(400, 4, generator=torch.Generator().manual_seed(0))
    x[{usable}:, 2] = torch.nan
    return torch.utils.data.StackDataset(x, (x[:, 0] > 0).long())
"""


def lone(folder, monkeypatch, usable):
    (folder / "task.py").write_text(TASK.format(usable=usable))
    return LoneSite(folder, monkeypatch, folder / "task.py", steps=400)


@pytest.mark.parametrize("says_so", [True, False])
def test_a_loop_that_leaves_out_a_batch_of_nan_keeps_its_other_steps(tmp_path, monkeypatch, says_so):
    site = lone(tmp_path, monkeypatch, 400)
    site.stop_at, model = 40, load_task(tmp_path / "task.py").build_model()
    monkeypatch.setattr(Run, "_roll_back", lambda _: pytest.fail("it rolled back, and would now rest"))
    optimizer = torch.optim.Adam(model.parameters())
    rows = torch.randn(640, 4)
    with pytest.raises(Stopped), skerry.join(site.bundle, model, optimizer, rows=640) as run:
        for number, (features, labels) in enumerate(run.batches(loader_of(rows, (rows[:, 0] > 0).long(), size=16))):
            loss = nn.functional.cross_entropy(model(features * (torch.nan if number % 10 == 5 else 1)), labels)
            if loss.isfinite():
                optimizer.zero_grad()
                loss.backward()
                optimizer.step()
            elif says_so:
                run.skip()
    assert (site.last().label.steps, int(model[1].num_batches_tracked), site.statuses[-1].rollbacks) == (36, 36, 0)


@pytest.mark.parametrize("usable", [1, 100])
def test_only_usable_rows_count(tmp_path, monkeypatch, usable):
    site, told = lone(tmp_path, monkeypatch, usable), []

    def join(*_, rows, **__):
        told.append(rows)
        raise Stopped

    monkeypatch.setattr(jobs, "join", join)
    monkeypatch.setattr(torch, "set_flush_denormal", bool)
    with pytest.raises(Stopped):
        jobs.train(site.bundle, "cpu")
    assert told == [usable]


@pytest.mark.parametrize("cache", [torch.full((3, 3), -torch.inf), None])
def test_a_cache_that_is_built_or_dropped_is_no_damage(cache):
    model = nn.Linear(2, 2)
    model.register_buffer("mask", torch.zeros(0), persistent=False)
    buffers = BufferUndo(model)
    buffers.remember()
    model.mask = cache
    assert not buffers.has_spoiled
    buffers.undo()
    assert model.mask is None or model.mask.shape == (3, 3)
