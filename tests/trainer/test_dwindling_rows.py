"""A trainer that loses most of its rows fails, so that the next one opens them anew and counts them."""

from contextlib import suppress

import pytest
import torch

import skerry
from skerry.errors import RunFailed
from skerry.trainer import jobs
from skerry.trainer.daemon_link import Stopped
from skerry.trainer.intake import Intake
from tests.trainer import task as plain_task
from tests.trainer.lone_site import LoneSite

TASK = """
import os, random
import torch
from torch import nn

X = torch.randn(1000, 4, generator=torch.Generator().manual_seed(0))
luck = random.Random(0)

def row(index):
    is_late = bool(os.environ.get("IS_LATE"))
    if {fails}:
        raise OSError("stale file handle")
    return X[index], (X[index, 0] > 0).long()

class Indexed(torch.utils.data.Dataset):
    __len__ = lambda self: len(X)
    __getitem__ = lambda self, index: row(index)

class Stream(torch.utils.data.IterableDataset):
    __len__ = lambda self: len(X)
    __iter__ = lambda self: (row(index) for index in range(len(X)))

def build_model():
    return nn.Sequential(nn.Linear(4, 16), nn.ReLU(), nn.Linear(16, 2))

def site_data(site):
    return {kind}()
"""


def lone(folder, monkeypatch, kind, fails, more=""):
    """It is late from the twentieth step on."""
    (folder / "task.py").write_text(TASK.format(kind=kind, fails=fails) + more)
    site, add, steps = LoneSite(folder, monkeypatch, folder / "task.py", steps=400), jobs.Stepper.add, []

    def add_and_count(*arguments):
        steps.append(None)
        monkeypatch.setenv("IS_LATE", "yes" * (len(steps) >= 20))
        return add(*arguments)

    monkeypatch.setattr(jobs.Stepper, "add", add_and_count)
    monkeypatch.setattr(torch, "set_flush_denormal", bool)
    site.stop_at = 300
    return site


def test_rows_that_become_unreadable_stop_counting(tmp_path, monkeypatch):
    site = lone(tmp_path, monkeypatch, "Indexed", "is_late and index >= 200")
    with pytest.raises(RunFailed, match="most of its 1,000 rows"):
        jobs.train(site.bundle, "cpu")
    with pytest.raises(Stopped):
        jobs.train(site.bundle, "cpu")
    assert site.last().label.weight == 200


@pytest.mark.parametrize(
    ("kind", "fails"),
    [
        ("Indexed", "index >= 200"),
        ("Stream", "index >= 200"),
        ("Indexed", "is_late and luck.random() < 0.3"),
        ("Stream", "is_late and index >= 800"),
    ],
)
def test_rows_that_were_never_readable_or_are_few_stop_nothing(tmp_path, monkeypatch, kind, fails):
    site = lone(tmp_path, monkeypatch, kind, fails)
    with pytest.raises(Stopped):
        jobs.train(site.bundle, "cpu")
    assert site.last().label.steps > 250


@pytest.mark.parametrize(
    ("kind", "fails", "weight"),
    [
        ("Indexed", "is_late and index >= 600", pytest.approx(600, abs=50)),
        ("Indexed", "index >= 600", 600),
        ("Indexed", "is_late and index >= 600 and next(outage, False)", 1000),
        ("Stream", "index >= 600", 600),
        ("Stream", "is_late", 1000),  # it has been read by then
    ],
)
def test_a_site_that_loses_under_half_of_its_rows_weighs_the_rest(tmp_path, monkeypatch, kind, fails, weight):
    site = lone(tmp_path, monkeypatch, kind, fails, "outage = iter([True] * 800)")
    with pytest.raises(Stopped):
        jobs.train(site.bundle, "cpu")
    assert site.last().label.weight == weight


def test_one_failed_read_of_a_stream_costs_no_weight(tmp_path, monkeypatch):
    site = lone(tmp_path, monkeypatch, "Stream", "index == 700 and next(once, False)", "once = iter([True])")
    weights = set()
    monkeypatch.setattr(Intake, "recount", lambda _, rows: weights.add(rows))
    with pytest.raises(Stopped):
        jobs.train(site.bundle, "cpu")
    assert weights == {1000}


LONG = """
class Long(torch.utils.data.IterableDataset):
    __len__ = lambda self: 2000

    def __iter__(self):
        for index in range(2000):
            if index == {bad}:
                raise ValueError("corrupt file")
            yield X[index % 1000], {target}
"""


@pytest.mark.parametrize(("bad", "target"), [(600, "X[index % 1000, :2]"), (600, "index % 2"), (1200, "index % 2")])
def test_a_stream_that_always_fails_past_its_first_rows_is_counted(tmp_path, monkeypatch, bad, target):
    site = lone(tmp_path, monkeypatch, "Long", "False", LONG.format(bad=bad, target=target))
    with suppress(RunFailed, Stopped):
        jobs.train(site.bundle, "cpu")
    site.stop_at = 350
    with pytest.raises(Stopped):
        jobs.train(site.bundle, "cpu")
    assert site.last().label.weight == bad


def test_a_stream_of_quantities_weighs_only_its_readable_rows(tmp_path, monkeypatch):
    stream = LONG.replace("2000", "20000").format(bad=12_000, target="X[index % 1000, :2]")
    site = lone(tmp_path, monkeypatch, "Long", "False", stream)
    site.stop_at = 350
    with pytest.raises(Stopped):
        jobs.train(site.bundle, "cpu")
    assert site.last().label.weight == 12_000


def test_a_loop_that_loses_most_of_its_rows_weighs_less(tmp_path, monkeypatch):
    site, model = LoneSite(tmp_path, monkeypatch, plain_task.__file__, steps=100, align=False), plain_task.build_model()
    site.stop_at, rows = 20, list(zip(*plain_task.rows(0, 1000), strict=True))
    optimizer = torch.optim.SGD(model.parameters())
    with pytest.raises(Stopped), skerry.join(site.bundle, model, optimizer, rows=1000) as run:
        for features, labels in run.batches(torch.utils.data.DataLoader(rows, 100)):
            del rows[100 if run.steps >= 9 else 1000 :]
            optimizer.zero_grad()
            torch.nn.functional.cross_entropy(model(features), labels).backward()
            optimizer.step()
    assert site.last().label.weight < 500
