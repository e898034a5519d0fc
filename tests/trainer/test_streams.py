"""A task's stream is read once into memory, and is then shuffled and withheld from as any other rows are."""

import re

import pytest
import torch

from skerry.errors import BadInput
from skerry.fleet.config import load_fleet
from skerry.tasks.data_check import check_fleets_rows
from skerry.tasks.loading import load_task
from skerry.trainer import jobs
from tests.fleets import write_fleet
from tests.tasks.test_valid_pytorch import SITE
from tests.trainer.lone_site import LoneSite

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


def test_the_scales_of_a_stream_are_not_only_those_of_its_first_rows(tmp_path, monkeypatch):
    (tmp_path / "task.py").write_text(WARMING)
    scalings = LoneSite(tmp_path, monkeypatch, tmp_path / "task.py", steps=400).bundle.plan.layout.scalings
    assert len(scalings) == 2 and all(min(each.planned[1]) > 200 for each in scalings)


def trained(tmp_path, monkeypatch, text):
    """The failure, if any, and the first feature of the rows that were trained on."""
    (tmp_path / "task.py").write_text(text)
    site, add, seen = LoneSite(tmp_path, monkeypatch, tmp_path / "task.py", steps=400), jobs.Stepper.add, []
    monkeypatch.setattr(jobs.Stepper, "add", lambda *each: seen.append(each[2][0][:, 0]) or add(*each))
    monkeypatch.setattr(torch, "set_flush_denormal", bool)
    site.stop_at = 35
    return jobs.run_job("train", site.bundle), seen


ONCE = WARMING.replace("zip(X, 3 * X[:, :1])", "cursor") + "cursor = zip(X, 3 * X[:, :1])"


@pytest.mark.parametrize("text", [WARMING, ONCE], ids=["anew", "one cursor"])
def test_a_log_in_the_order_of_time_is_shuffled_as_a_whole(tmp_path, monkeypatch, text):
    failure, seen = trained(tmp_path, monkeypatch, text)
    assert failure is None and len(seen) == 35 and all(batch.max() - batch.min() > 500 for batch in seen)
    assert (tmp_path / "sites/site-0/state/rows.json").exists()


@pytest.mark.parametrize(
    ("change", "line"),
    [
        ("def collate(rows): return torch.utils.data.default_collate(rows)", "must not count on their order"),
        ("Log.__len__ = lambda _: 10**7", "over 2 GB"),
        ("Log.__len__ = lambda _: 1000", "list(itertools.islice(the_stream, 100000))"),
        ("Log.__iter__ = lambda _: zip(X + torch.rand(()), X[:, :1])", "other rows at each reading"),
    ],
)
def test_a_stream_that_cannot_be_listed_safely_is_refused_until_the_task_lists_it(tmp_path, change, line):
    (path := tmp_path / "task.py").write_text(WARMING + change)
    with pytest.raises(BadInput, match=re.escape(line)):
        load_task(path).site_data(SITE)
    path.write_text(WARMING.replace("return Log()", "return list(Log())") + change)
    assert len(load_task(path).site_data(SITE)) == 20_000


SAMPLER = """
Log.__len__ = lambda _: 512
Log.__iter__ = lambda _: ((X[at], X[at, :1]) for at in torch.randint(len(X), [512]))
"""


def test_plan_refuses_a_stream_that_draws_a_few_of_its_rows_for_each_reading(tmp_path):
    (path := tmp_path / "task.py").write_text(WARMING + SAMPLER)
    fleet, task = load_fleet(write_fleet(tmp_path, 4, run={"task": str(path)})), load_task(path)
    with pytest.raises(BadInput, match=re.escape("[row for _ in range(64) for row in the_stream]")):
        check_fleets_rows(fleet, task)


@pytest.mark.parametrize(
    "rows",
    ["((X[at], X[at, :1]) for at in torch.randperm(len(X)))", "((BUFFER.copy_(x), x[:1]) for x in X)"],
    ids=["shuffled", "one buffer"],
)
def test_a_stream_that_shuffles_itself_or_fills_one_buffer_gives_each_row_once(tmp_path, rows):
    (path := tmp_path / "task.py").write_text(WARMING + f"BUFFER = torch.zeros(2)\nLog.__iter__ = lambda _: {rows}")
    features, _ = (task := load_task(path)).site_data(SITE).take(torch.arange(20_000))
    assert features[:, 0].sort().values.equal(task._module.X[:, 0].sort().values)
