"""How a task's stream is read and measured, and that the sample which judges for it is there again after a restart."""

from contextlib import contextmanager
from unittest.mock import MagicMock

import pytest
import torch

from skerry.data.batches import as_data
from skerry.trainer import jobs
from tests.trainer import task
from tests.trainer.lone_site import LoneSite


class Stream(torch.utils.data.IterableDataset):
    def __len__(self):
        return 640

    def __iter__(self):
        return zip(*task.rows(0, 640), strict=True)


@pytest.mark.parametrize("fault", ["restart", "two restarts", "wipe"])
def test_a_stream_is_judged_by_the_same_batches_after_a_restart_past_the_cutoff(tmp_path, monkeypatch, fault):
    def judging():
        assert jobs.run_job("train", site.bundle) is None
        (gradients,) = follower.follow.call_args.args
        assert gradients.is_sampled
        return list(gradients.judging)

    site, follower = LoneSite(tmp_path, monkeypatch, task.__file__, steps=400), MagicMock()
    monkeypatch.setattr("skerry.trainer.run.Follower", lambda *_: follower)
    monkeypatch.setattr("skerry.tasks.loading.Task.site_data", lambda *_: as_data(Stream(), "the stream"))
    if fault == "two restarts":
        site.stop_at = 7
        assert jobs.run_job("train", site.bundle) is None
    site.stop_at, site.cutoff_at = float("inf"), 60
    before = judging()
    if fault == "wipe":
        site.wipe()
        site.cutoff_at = 0
    assert len(before) == 4
    torch.testing.assert_close(judging(), before)


WARMING = """
import torch
from torch import nn

X = torch.linspace(0, 1000, 20_000)[:, None] + torch.randn(20_000, 2, generator=torch.Generator().manual_seed(0))

class Log(torch.utils.data.IterableDataset):
    __len__ = lambda self: len(X)
    __iter__ = lambda self: zip(X, 3 * X[:, :1])

def build_model():
    return nn.Sequential(nn.Linear(2, 16), nn.ReLU(), nn.Linear(16, 1))

def site_data(site):
    return Log()
"""


def test_what_the_fleet_hears_of_a_stream_is_not_only_its_first_rows(tmp_path, monkeypatch):
    (tmp_path / "task.py").write_text(WARMING)
    site, join, runs = LoneSite(tmp_path, monkeypatch, tmp_path / "task.py", steps=400), jobs.join, []

    @contextmanager
    def joined(*arguments, **options):
        with join(*arguments, **options) as run:
            runs.append(run)
            yield run

    monkeypatch.setattr(jobs, "join", joined)
    monkeypatch.setattr(torch, "set_flush_denormal", bool)
    site.stop_at = 35
    assert jobs.run_job("train", site.bundle) is None
    own = runs[0]._trainee.mixer.scales.own
    assert site.last().label.steps == 35
    assert len(own.parts) == 4 and all((own.table(part)[1] > 200).all() for part in own.parts)


COUNTER = """
import sys
import torch
from torch import nn

X = torch.rand(20_000, 2, generator=torch.Generator().manual_seed(0))
ROWS = [*zip(X, X[:, :1].cumsum(0))]
cursor = iter(ROWS)

class Log(torch.utils.data.IterableDataset):
    __len__ = lambda self: len(X)
    __iter__ = lambda self: {}

def collate(rows):
    x, counter = torch.utils.data.default_collate(rows)
    if (counter.diff(dim=0) < 0).any():
        open(__file__ + ".shuffled", "w").close()
    return x, counter.diff(dim=0, prepend=counter[:1] - x[:1, :1])

def build_model():
    return nn.Linear(2, 1)

def site_data(site):
    return Log()
"""
ONE_CURSOR = "iter(lambda: next(cursor, None) or sys.exit('the cursor is used up'), None)"


@pytest.mark.parametrize("rows", ["iter(ROWS)", ONE_CURSOR], ids=["anew", "one cursor"])
def test_a_stream_reaches_training_unspent_and_in_its_order(tmp_path, monkeypatch, rows):
    (tmp_path / "task.py").write_text(COUNTER.format(rows))
    site = LoneSite(tmp_path, monkeypatch, tmp_path / "task.py", steps=400)
    monkeypatch.setattr(torch, "set_flush_denormal", bool)
    site.stop_at = 35
    assert jobs.run_job("train", site.bundle) is None
    assert site.last().label.steps == 35 and not (tmp_path / "task.py.shuffled").exists()
