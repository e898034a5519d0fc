"""The sample that judges for a task's stream is there again after a restart in the merge."""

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
