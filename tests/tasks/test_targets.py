"""Far targets are refused until `target_range` settles them, and then only the rows outside it are left out."""

from types import SimpleNamespace

import pytest
import torch
from torch import nn
from torch.nn import functional as F
from torch.utils.data import IterableDataset, TensorDataset

import skerry
from skerry.data.batches import in_order, skipped_rows
from skerry.data.usable import usable_rows
from skerry.errors import BadInput, shareable
from skerry.fleet.config import load_fleet
from skerry.tasks.data_check import far_heldout, far_targets
from skerry.tasks.loading import FleetInfo, SiteInfo, Task, load_task
from skerry.tasks.model import describe_run
from skerry.tasks.objective import Objective
from skerry.tasks.targets import FarTargets, Targets
from tests.contracts import QUANTITIES
from tests.fleets import write_fleet

SITE, IN_KW = SiteInfo(0, 4, "north", "", 0), ((0.0, 5000.0),)


def rows(fault=-9999.0, every=25, count=1000, targets=1):
    x = 8 + 2 * torch.randn(count, 3, generator=torch.Generator().manual_seed(0))
    y = 100 * x[:, :targets].abs()
    y[3::every, -1] = fault
    return x, y


def task_of(data, real=None, **hooks):
    hooks = {"build_model": lambda: nn.Linear(3, 1), "site_data": lambda site: data, "heldout": lambda: data} | hooks
    task = Task("task.py", SimpleNamespace(__file__="task.py", **hooks), False)
    task.targets.real = real
    return task


class Stream(IterableDataset):
    def __init__(self, x, y):
        self.rows = list(zip(x, y, strict=True))

    def __len__(self):
        return len(self.rows)

    def __iter__(self):
        return iter(self.rows)


def from_file(folder, x, y):
    lines = (",".join(map(repr, row)) for row in torch.cat([x, y], 1).tolist())
    (path := folder / "rows.csv").write_text("\n".join(["a,b,c,power", *lines, ""]))
    return skerry.read_rows(path, features=[*"abc"], label="power", regression=True, cache=folder / "cache")


def weighted(model, batch):
    return ((model(batch["x"]) - batch["y"]).square()[:, 0] * batch["weight"]).mean()


BY_NAME = skerry.Contract(skerry.Other(), split=lambda batch: (batch["x"], batch["y"]))
FORMS = {
    "tensors": lambda folder, x, y: ((x, y), {}),
    "files": lambda folder, x, y: (from_file(folder, x, y), {}),
    "a Dataset": lambda folder, x, y: (torch.utils.data.Subset(list(zip(x, y, strict=True)), range(len(x))), {}),
    "a stream": lambda folder, x, y: (Stream(x, y), {}),
    "dicts that end in weights": lambda folder, x, y: (
        [{"y": b, "x": a, "weight": torch.tensor(9999.0 if a[0] > 12 else 1)} for a, b in zip(x, y, strict=True)],
        {"loss": weighted, "CONTRACT": BY_NAME},
    ),
}


@pytest.mark.parametrize("form", FORMS)
def test_rows_outside_the_range_are_left_out_and_counted_and_no_other_is_changed(tmp_path, form):
    x, y = rows()
    data, hooks = FORMS[form](tmp_path, x, y)
    task = task_of(data, **hooks)
    assert far_targets(task, task.site_data(SITE)).far_rows == 40
    task = task_of(data, IN_KW, **hooks)
    for found in (task.heldout(FleetInfo(4, 0)), limited := task.site_data(SITE)):
        batches = [(each["x"], each["y"]) if hooks else each for each in in_order(found, 64)]
        features, targets = map(torch.cat, zip(*batches, strict=True))
        assert features.equal(x[y[:, 0] > 0]) and targets.flatten().equal(y[y > 0])
    assert (skipped_rows(limited).outside, skipped_rows(limited).first, usable_rows(limited)) == (40, None, 960)
    assert not far_targets(task, limited).far_rows


def test_faults_of_many_sizes_in_a_fifth_of_the_rows_are_found_before_the_run():
    x, y = rows(-1e5 - 1e6 * torch.rand(200), every=5)
    task = task_of((x, y))
    assert far_targets(task, task.site_data(SITE)).far_rows > 150


def test_each_target_may_have_a_range_of_its_own_and_a_gap_is_in_none():
    batch = torch.zeros(4, 3), torch.tensor([[1, 50], [5, 50], [1, 500], [torch.nan, 50]])
    assert Targets(nn.Module, lambda: QUANTITIES, ((0, 2), (0, 100))).outside(batch).tolist() == [
        False,
        True,
        True,
        False,
    ]
    with pytest.raises(BadInput, match="has 3 ranges, but the targets have 2"):
        Targets(nn.Module, lambda: QUANTITIES, ((0, 2),) * 3).outside(batch)


def test_a_loops_batch_keeps_its_size_and_its_rows_stay_whole():
    x, y = rows(count=32)
    targets = Targets(lambda: nn.Linear(3, 1), lambda: Objective(None, weighted, BY_NAME), IN_KW)
    batch, count = targets.within({"name": [*map(str, range(32))], "y": y, "x": x, "weight": torch.ones(32)})
    numbers = [*map(int, batch["name"])]
    assert count == 2 and set(numbers) == set(range(32)) - {3, 28}
    assert batch["x"].equal(x[numbers]) and batch["y"].equal(y[numbers]) and len(numbers) == 32
    assert targets.within({"x": x, "y": y - 1e6}) == (None, 32)


def test_a_range_is_refused_where_nothing_shows_which_tensor_it_is_for():
    with pytest.raises(BadInput, match="Say where the targets are"):
        Targets(lambda: nn.Linear(3, 1), lambda: QUANTITIES, IN_KW).outside(dict(zip("xy", rows(), strict=True)))


LOSSES = {
    "plain": (lambda out, y: F.mse_loss(out, y), True),
    "by hand": (lambda out, y: (y - out).abs().mean(), True),
    "Poisson": (lambda out, y: (out.tanh().exp() - y * out.tanh()).mean(), True),
    "masked after": (lambda out, y: ((out - y).square() * (y != -9999)).mean(), False),
    "masked before": (lambda out, y: F.mse_loss(out[y > -9000], y[y > -9000]), False),
}


@pytest.mark.parametrize("name", LOSSES)
@pytest.mark.parametrize("keys", ["xy", "yx", "xyt"])
def test_far_targets_count_wherever_they_stand_unless_the_loss_masks_them(name, keys):
    (x, y), (loss, counts) = rows(every=5, targets=3), LOSSES[name]
    objective = Objective(None, lambda model, batch: loss(model(batch["x"]), batch["y"]), BY_NAME)
    far = FarTargets(Targets(lambda: nn.Linear(3, 3), lambda: objective))
    for part in torch.arange(1000).split(50):
        parts = {"x": x[part], "y": y[part], "t": 1e9 * torch.rand(50) ** 99}
        far.see({key: parts[key] for key in keys})
    assert far.are_many == counts


@pytest.mark.parametrize(("missing", "far_rows"), [(None, 40), (-9999, 0)])
def test_a_code_among_quantities_is_far_until_the_contract_names_it_since_the_scores_would_count_it(missing, far_rows):
    def loss(model, batch):
        return LOSSES["masked before"][0](model(batch[0]), batch[1])

    task = task_of(rows(), loss=loss, CONTRACT=skerry.Contract(skerry.Quantities(missing=missing)))
    assert far_targets(task, task.site_data(SITE)).far_rows == far_rows


def test_neither_a_heavy_weight_nor_a_far_feature_is_taken_for_a_target():
    def loss(model, batch):
        return (F.cross_entropy(model(batch[0]), batch[1], reduction="none") * batch[2]).mean()

    x, labels = rows()[0], (torch.arange(1000) % 50 == 0).long() + torch.arange(1000) % 2
    x[::20, 1] = -9999
    data = TensorDataset(x, labels, torch.where(torch.arange(1000) % 50 == 0, 2000, 1 + torch.rand(1000)))
    task = task_of(data, loss=loss, build_model=lambda: nn.Linear(3, 3))
    assert not far_targets(task, task.site_data(SITE)).far_rows


HONEST = {
    "rain": lambda _: (torch.rand(32, 2) < 0.03) * torch.empty(32, 2).exponential_(0.5),
    "at rest": lambda _: (torch.rand(32, 2) < 0.6) * (1500 + 5 * torch.randn(32, 2)),
    "skewed": lambda _: torch.empty(32, 4).log_normal_(0, 0.7),
    "a night and then a day": lambda step: torch.rand(32, 1) * (3000 if step > 40 else 0.1),
    "of any length": lambda step: 1400 + 200 * torch.randn(32, 5 + step % 7),
    "rare flags": lambda _: (torch.rand(32, 50) < 0.002).float(),
    "gaps": lambda _: torch.randn(32, 3).masked_fill(torch.rand(32, 3) < 0.5, torch.nan),
    "one fault in 6,400 rows": lambda step: torch.randn(32, 1).index_fill(0, torch.tensor(0), 9999 * (step == 2)),
}


@pytest.mark.parametrize("name", HONEST)
def test_ordinary_targets_stop_no_site(name):
    torch.manual_seed(0)
    far = FarTargets(Targets(lambda: nn.Linear(3, 1), lambda: QUANTITIES))
    for step in range(200):
        far.see((torch.zeros(32, 3), HONEST[name](step)))
        assert not far.are_many


TASK = """
import torch
from torch import nn

def build_model():
    return nn.Linear(3, 1)

def site_data(site):
    x = torch.randn(3000, 3, generator=torch.Generator().manual_seed(site.index))
    y = 1000 + 100 * x[:, :1]
    y[2900] = 123456 if site.index == 5 else y[2900]
    return x, y
"""


def planned(folder, **training):
    (task := folder / "task.py").write_text(TASK)
    return describe_run(load_fleet(write_fleet(folder, 8, run={"task": str(task)}, training=training)))


def test_plan_names_the_site_with_a_far_target_and_the_line_to_add(tmp_path, monkeypatch):
    monkeypatch.setattr("skerry.tasks.data_check.PLAN_S", 1e9)
    with pytest.raises(BadInput, match=r"site-5.*123456.*Add target_range = \[low, high\] under \[training\]") as error:
        planned(tmp_path)
    assert "123456" not in shareable(error.value)
    for real in ([0, 2000], [[0, 1e9]], "any"):
        assert planned(tmp_path, target_range=real)


@pytest.mark.parametrize("given", [[5, 1], [1], [], [[0, 1], 2], "all", [False, True]])
def test_a_range_that_makes_no_sense_is_refused_with_the_forms_that_do(tmp_path, given):
    with pytest.raises(BadInput, match=r"training.target_range.*\[low, high\]"):
        planned(tmp_path, target_range=given)


def test_a_turbine_that_is_rarely_in_a_wake_gets_no_site_refused():
    task = load_task("skerry.workloads.wakes")
    assert not any(far_targets(task, task.site_data(SiteInfo(site, 600, "", "", 0))).far_rows for site in range(8))


def test_whole_numbers_are_checked_if_the_loss_takes_them_for_amounts():
    x, y = rows(65535)
    amounts = task_of(
        (x, y.long()), loss=lambda model, batch: F.mse_loss(model(batch[0]), batch[1].float().view(-1, 1))
    )
    labels = task_of(
        (x, 65535 * (y[:, 0] == 65535).long()),
        loss=lambda model, batch: F.cross_entropy(model(batch[0]), batch[1].long(), ignore_index=65535),
    )
    assert [far_targets(task, task.site_data(SITE)).far_rows for task in (amounts, labels)] == [40, 0]


def test_far_targets_in_a_sites_held_out_rows_are_found():
    task = task_of(rows(800), site_heldout=lambda site: rows(every=1, count=100))
    assert far_heldout(task, SITE, task.site_data(SITE)).far_rows == 97


def test_a_rounded_target_that_is_mostly_quiet_is_not_far():
    x, y = rows(800, count=4000)
    y = torch.where(x[:, 1:2] > 9.7, 2000 * x[:, 2:].frac(), (y - 800) / 400).round(decimals=1)
    task = task_of((x, y))
    assert not far_targets(task, task.site_data(SITE)).far_rows
