"""Open bugs: a checkpoint miscounts the steps that were made on another version of the task."""

import pytest
from msgspec.structs import replace

from skerry.daemon.checkpoints import Checkpoint
from skerry.trainer import jobs
from skerry.trainer.daemon_link import Stopped
from tests.trainer.lone_site import LoneSite

TASK = """
import torch

def build_model():
    return torch.nn.Linear(4, 2)

def site_data(site):
    x = torch.randn(400, 4, generator=torch.Generator().manual_seed(0))
    return x, (x[:, 0] > 0).long()
"""


def open_case(value, reason):
    return pytest.param(value, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason))


@pytest.fixture
def site(tmp_path, monkeypatch):
    (task := tmp_path / "task.py").write_text(TASK)
    return LoneSite(tmp_path, monkeypatch, task, steps=100)


def train(site, version, until):
    site.stop_at, site.bundle.task_digest = until, version
    with pytest.raises(Stopped):
        jobs.train(site.bundle, "cpu")
    return site.last().label


@pytest.mark.parametrize("last", ["edited", open_case("first", "each change of version takes all steps for earlier")])
def test_after_an_edit_is_undone_only_the_steps_on_that_edit_count_as_earlier(site, last):
    train(site, "first", 12), train(site, "edited", 16)
    label = train(site, last, 20)
    assert (label.steps, label.earlier_steps) == (20, 4 if last == "first" else 12)


@pytest.mark.parametrize("recorded", ["first", open_case("", "a checkpoint without a version is given the newest")])
def test_a_mend_at_the_upgrade_from_a_release_that_recorded_no_version_is_counted(site, recorded):
    label, last = train(site, "first", 16), site.last()
    site.checkpoints.write(Checkpoint(replace(label, task=recorded), last.weights, last.rest))
    assert train(site, "mended", 20).earlier_steps == 16
