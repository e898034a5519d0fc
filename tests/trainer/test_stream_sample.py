"""A task's stream is measured all along, and the sample that judges for it is there again after a restart."""

import math
from contextlib import contextmanager
from unittest.mock import MagicMock

import pytest
import torch

from skerry.data.batches import as_data
from skerry.trainer import jobs
from skerry.trainer.streams import stream_sample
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
    monkeypatch.setattr(jobs, "stream_sample", lambda data, _: stream_sample(data, math.inf))
    monkeypatch.setattr(torch, "set_flush_denormal", bool)
    site.stop_at = 35
    assert jobs.run_job("train", site.bundle) is None
    own = runs[0]._trainee.mixer.scales.own
    assert site.last().label.steps == 35
    assert len(own.parts) == 4 and all((own.table(part)[1] > 200).all() for part in own.parts)


def test_a_sample_passes_over_bad_rows_holds_no_views_and_waits_for_no_slow_stream():
    values = torch.arange(5000.0)[:, None]
    values[::7] = torch.nan

    class Reusing(torch.utils.data.IterableDataset):
        def __len__(self):
            return 6000

        def __iter__(self):
            row = torch.zeros(1)
            yield from ((row.copy_(each), 0) for each in values)
            raise OSError

    found = torch.cat([features for features, _ in stream_sample(as_data(Reusing(), "the stream"), math.inf)])
    assert len(found) == len(found.unique()) > 600 and found.isfinite().all() and found.max() > 4900
    assert stream_sample(as_data(Reusing(), "the stream"), -1) == []
