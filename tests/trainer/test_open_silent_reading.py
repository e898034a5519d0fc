"""An open bug: a trainer that scores shows that it is at work only when its model is called."""

from types import SimpleNamespace
from unittest import mock

import pytest
import torch
from torch import nn

from skerry.merge.align.dialogue import Score
from skerry.passes.source.task_gradients import TaskGradients
from skerry.tasks.model import state_of
from skerry.trainer.aligning.follower import Follower
from tests.tasks.test_ranges import SITES, task_of
from tests.trainer.lone_site import LoneSite
from tests.trainer.test_open_earlier_steps import TASK


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="so the daemon takes it for hung after 190 s")
def test_a_site_reports_while_it_reads_its_heldout_rows_for_the_seal(tmp_path, monkeypatch):
    class Heldout(torch.utils.data.Dataset):
        def __len__(self):
            return 4000

        def __getitem__(self, index):
            unreported[-1] += 1
            return x[index % 400], y[index % 400]

    (path := tmp_path / "task.py").write_text(TASK)
    bundle, model, unreported = LoneSite(tmp_path, monkeypatch, path, steps=1).bundle, nn.Linear(4, 2), [0]
    x, y = torch.randn(400, 4), torch.arange(400) % 2
    task = task_of(build_model=lambda: nn.Linear(4, 2), site_data=lambda _: (x, y), site_heldout=lambda _: Heldout())
    monkeypatch.setattr(Follower, "_average", lambda _: state_of(model))
    exchange = mock.Mock(side_effect=[Score(None, False), None])
    trainee = SimpleNamespace(model=model, rows=400, mixer=SimpleNamespace())
    follower = Follower(bundle, trainee, exchange, lambda: unreported.append(0))
    follower.follow(TaskGradients(task, model, task.site_data(SITES[0]), SITES[0]))
    assert max(unreported) < sum(unreported) / 4
