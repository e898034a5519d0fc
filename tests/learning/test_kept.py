"""Which rows a site keeps for next month, and how they join that month's."""

import errno
import os
from collections import Counter, namedtuple
from types import ModuleType

import numpy as np
import pytest
import torch
from torch import nn
from torch.utils.data import DataLoader, TensorDataset

import skerry
from skerry.data.batches import in_order, row_count, take
from skerry.data.joined import rejoined
from skerry.formats.lineage import Names
from skerry.formats.plan import TrainingPlan
from skerry.formats.reporting import conflicts, unchecked
from skerry.learning import kept
from skerry.learning.kept import Keeping, newest_first
from skerry.passes.judge.judging import Judging
from skerry.passes.source.task_gradients import TaskGradients
from skerry.tasks.loading import SiteInfo, Task
from skerry.tasks.model import state_of

SITE = SiteInfo(0, 4, "north", "", 0)
Row = namedtuple("Row", "x y")


def rows(month, shares, count=4000, width=4):
    """A row's first two readings are its month and its class."""
    random = torch.Generator().manual_seed(month)
    labels = torch.multinomial(torch.tensor([1.0 - sum(shares), *shares]), count, True, generator=random)
    features = torch.randn(count, width, generator=random)
    features[:, 0], features[:, 1] = month, labels
    return features, labels


class Site:
    def __init__(self, folder, predicts=None, names=None, collate=None, **contract):
        self.folder, self.months = folder, 0
        self.state(predicts, names, collate, **contract)

    def state(self, predicts=None, names=None, collate=None, **contract):
        self._names, self._module = names, ModuleType("task")
        vars(self._module).update(__file__=None, build_model=lambda: nn.Linear(4, 3), collate=collate)
        self._module.CONTRACT = skerry.Contract(predicts or skerry.Classes(), **contract)

    def month(self, given):
        self._module.site_data, self.months = lambda _: given, self.months + 1
        task, earlier = Task("task", self._module), newest_first(self.folder)
        task.names += filter(None, [self._names])
        keeping = Keeping(path := self.folder / f"{self.months}.pt", earlier)
        gradients = TaskGradients(task, nn.Linear(4, 3), task.site_data(SITE), SITE, keeping=keeping)
        gradients.problem = gradients.keep_rows() or gradients.problem
        if path.exists():
            os.utime(path, (self.months, self.months))
        return gradients


def features(gradients, indexes=None):
    data = gradients.training_rows if indexes is None else torch.utils.data.Subset(gradients.data, indexes.tolist())
    return torch.cat([gradients.task.meaning.parts(batch).features for batch in in_order(data, 4096)])


def shares_in(readings):
    return (readings[:, 1].long().bincount(minlength=3) / len(readings)).tolist()


def distinct(readings):
    return set(map(tuple, readings.tolist()))


def as_flags(x, y):
    return x, nn.functional.one_hot(y, 3)[:, 1:].float()


def as_items(form):
    return lambda x, y: [form(*row) for row in zip(x, y, strict=True)]


class Items(torch.utils.data.Dataset):
    def __init__(self, items):
        self.items = items

    def __len__(self):
        return len(self.items)

    def __getitem__(self, index):
        return self.items[index]


def with_gaps(x, y):
    return torch.where(torch.arange(len(x))[:, None] % 50 == 0, torch.nan, x), y


FORMS = {  # from features and labels to what the task returns, and its contract
    "arrays": (lambda *pair: pair, {}),
    "arrays with gaps": (with_gaps, {}),
    "three arrays": (lambda x, y: (x, y, torch.ones(len(y))), {"split": lambda batch: batch[:2]}),
    "labels from 1": (lambda x, y: (x, y + 1), {"split": lambda batch: (batch[0], batch[1] - 1)}),
    "a label for each step": (lambda x, y: (x, torch.stack([0 * y, y, 0 * y], 1)), {}),
    "flags": (as_flags, {"predicts": skerry.Flags()}),
    "flags that are 0 for a fault": (lambda x, y: (x, 1 - as_flags(x, y)[1]), {"predicts": skerry.Flags()}),
    "dicts": (
        as_items(lambda x, y: {"x": x.numpy(), "turbine": "T1", "y": int(y)}),
        {"split": lambda batch: (batch["x"], batch["y"])},
    ),
    "named tuples": (lambda *pair: Items(as_items(Row)(*pair)), {"split": lambda batch: (batch.x, batch.y)}),
    "lists of any length": (
        as_items(lambda x, y: {"x": x.tolist() + [0.0] * int(x[2] > 0), "y": np.int32(y)}),
        {"collate": lambda rows: (torch.tensor([r["x"][:4] for r in rows]), torch.tensor([int(r["y"]) for r in rows]))},
    ),
}


@pytest.mark.parametrize("form", FORMS)
def test_an_absent_fault_trains_with_more_than_the_share_that_it_had_and_has_rows_that_judge(tmp_path, form):
    given, contract = FORMS[form]
    site = Site(tmp_path, **contract)
    site.month(given(*rows(1, (0.05, 0.1), 2000)))
    second = site.month(given(*rows(2, (0, 0.1), 8000)))
    assert second.problem is None
    assert shares_in(features(second)) == pytest.approx([0.83, 0.07, 0.1], abs=0.015)
    assert (features(second, second.cut.judging)[:, 1] == 1).sum() >= 2


def test_kept_rows_do_not_thin_out_a_new_fault(tmp_path):
    (site := Site(tmp_path)).month(rows(1, (0.05, 0)))
    assert shares_in(features(site.month(rows(2, (0.05, 0.1)))))[2] == pytest.approx(0.09, abs=0.012)


def test_no_row_that_has_judged_or_steered_ever_trains(tmp_path):
    site, withheld = Site(tmp_path), set()
    for month in range(1, 5):
        now = site.month(rows(month, (0.05 * (month == 1), 0.1)))
        judging, steering = (distinct(features(now, each)) for each in (now.cut.judging, now.cut.steering))
        withheld |= judging | steering
        assert withheld.isdisjoint(distinct(features(now))) and judging.isdisjoint(steering)
        assert {row[0] for row in judging} == {row[0] for row in steering} == set(range(1, month + 1))


def test_kept_rows_weigh_in_the_scores_as_they_do_in_training(tmp_path):
    (site := Site(tmp_path)).month(rows(1, (0.05, 0.1), 80_000))
    now = site.month(rows(2, (0, 0.1), 100_000))
    judging, weights = features(now, now.cut.judging), torch.tensor(now.cut.weights).float()
    weighted = judging[:, 1].long().bincount(weights) / weights.sum()
    assert weighted.tolist() == pytest.approx(shares_in(features(now)), abs=0.01)


def test_all_months_have_the_same_room_and_old_files_are_deleted(tmp_path, monkeypatch):
    monkeypatch.setattr(kept, "CLASS_ROWS", 120)
    site = Site(tmp_path, skerry.Quantities())
    for month in range(1, 8):
        now = site.month((readings := rows(month, (), 1000)[0], readings[:, 2]))
    months = Counter(row[0] for row in distinct(features(now)) if row[0] < 7)
    assert months == dict.fromkeys(range(1, 7), 20)
    assert (features(now)[:, 0] < 7).float().mean() == pytest.approx(1 / 8, abs=0.01)
    assert sorted(each.name for each in tmp_path.iterdir()) == ["5.pt", "6.pt", "7.pt"]
    assert (tmp_path / "7.pt").stat().st_mode & 0o077 == 0


def test_large_rows_are_kept_within_the_bytes_and_a_rare_class_loses_none(tmp_path, monkeypatch):
    monkeypatch.setattr(kept, "MOST_BYTES", 200 * (4 * 1000 + 8))
    first = (site := Site(tmp_path)).month(rows(1, (0.02, 0.1), 2000, 1000))
    old = Counter(row[1] for row in distinct(features(site.month(rows(2, (0, 0.1), 2000, 1000)))) if row[0] == 1)
    assert old[1] == (features(first)[:, 1] == 1).sum() and old.total() <= 200


def test_rows_that_are_still_among_this_months_are_not_added_again(tmp_path):
    (site := Site(tmp_path)).month(first := rows(1, (0.05, 0.1)))
    assert row_count(site.month(tuple(map(torch.cat, zip(first, rows(2, (0, 0.1)), strict=True)))).data) == 8000
    assert shares_in(features(site.month(rows(3, (0, 0.1)))))[1] > 0.02


@pytest.mark.parametrize(
    ("predicts", "form"),
    [(skerry.Classes(["ok", "ice", "gear"], retired=["ice"]), "arrays"), (skerry.Flags(retired=[0]), "flags")],
)
def test_a_retired_fault_is_let_go(tmp_path, predicts, form):
    given, contract = FORMS[form]
    (site := Site(tmp_path, **contract)).month(given(*rows(1, (0.05, 0.1))))
    site.state(predicts)
    assert shares_in(features(site.month(given(*rows(2, (0, 0))))))[1:] == [0, pytest.approx(0.14, abs=0.03)]


@pytest.mark.parametrize("retired", [["ise"], "ice", [-1]])
def test_a_contract_cannot_retire_what_it_does_not_have(retired):
    with pytest.raises(TypeError, match="retired must list"):
        skerry.Classes(["ok", "ice"], retired=retired)


def test_old_readings_are_placed_by_their_names_and_a_new_sensor_shows_no_new_fault_in_them(tmp_path):
    (site := Site(tmp_path, names=Names(("month", "class", "a", "b")))).month(first := rows(1, (0.05, 0)))
    site.state(names=Names(("month", "class", "new", "a", "b")))
    wider, labels = rows(2, (0, 0.1), width=5)
    wider[:, 2] += 50 + 20 * (labels == 2)
    old = (readings := features(site.month((wider, labels))))[readings[:, 0] == 1]
    assert len(old) and distinct(old[:, [0, 1, 3, 4]]) <= distinct(first[0])
    assert 45 < old[:, 2].min() < 49 and 51 < old[:, 2].max() < 55


def test_a_new_sensor_explains_a_quantity_in_old_rows_as_it_does_in_new_ones(tmp_path):
    old, new = (torch.randn(4000, 3) for _ in range(2))
    (site := Site(tmp_path, skerry.Quantities(), Names(("a", "b")))).month((old[:, :2], old.sum(1)))
    site.state(skerry.Quantities(), Names(("a", "b", "new")))
    x, y = take((now := site.month((new, new.sum(1)))).data, torch.arange(4000, row_count(now.data)))
    assert (x.sum(1) - y).square().mean() < 0.05  # 2 with the readings of random rows


@pytest.mark.parametrize(
    "names",
    [
        Names(("month", "class", "a", "renamed"), None, ("ok", "ice")),
        Names(("month", "class", "a", "b"), None, ("ice", "ok")),
    ],
    ids=["a feature is renamed", "the classes have moved"],
)
def test_rows_whose_names_have_changed_are_not_used(tmp_path, names):
    (site := Site(tmp_path, names=Names(("month", "class", "a", "b"), None, ("ok", "ice")))).month(rows(1, (0.05,)))
    site.state(names=names)
    now = site.month(rows(2, (0.05,)))
    assert "another form" in now.problem and row_count(now.data) == 4000


def test_a_new_flag_is_down_in_old_rows(tmp_path):
    x, flags = as_flags(*rows(1, (0.05, 0)))
    (site := Site(tmp_path, skerry.Flags())).month((x, flags[:, 0]))
    now = site.month(as_flags(*rows(2, (0, 0.1))))
    x, flags = take(now.training_rows, torch.arange(row_count(now.training_rows)))
    assert (x[:, 1] == 1).any() and flags.equal(as_flags(x, x[:, 1].long())[1])


def test_rows_of_another_form_are_not_used_and_the_site_says_so(tmp_path):
    (site := Site(tmp_path)).month(rows(1, (0.05, 0.1)))
    now = site.month(rows(2, (0, 0.1), width=5))
    assert "Include earlier months' files once" in now.problem and row_count(now.data) == 4000


@pytest.mark.parametrize("damage", ["a flipped bit", "cut short"])
def test_a_damaged_file_gives_way_to_the_one_before(tmp_path, damage):
    site = Site(tmp_path)
    site.month(rows(1, (0.05, 0.1))), site.month(rows(2, (0, 0.1)))
    content = bytearray((tmp_path / "2.pt").read_bytes())
    content[len(content) // 4] ^= 1
    (tmp_path / "2.pt").write_bytes(content[: len(content) // (2 if damage == "cut short" else 1)])
    now = site.month(rows(3, (0, 0.1)))
    assert "2.pt are damaged" in now.problem and set(features(now)[:, 0].tolist()) == {1, 3}


def test_a_month_in_which_the_disk_fails_costs_no_earlier_rows(tmp_path, monkeypatch):
    def unreadable(read):
        raise OSError(errno.EIO, "Input/output error")

    (site := Site(tmp_path)).month(rows(1, (0.05, 0.1)))
    with monkeypatch.context() as failing:
        failing.setattr(kept, "patiently", unreadable)
        assert "Input/output error" in site.month(rows(2, (0, 0.1))).problem
    assert shares_in(features(site.month(rows(3, (0, 0.1)))))[1] > 0.04


def test_rows_that_cannot_be_stored_are_named_and_train_all_the_same(tmp_path):
    items = [(x, y, object()) for x, y in zip(*rows(1, (0.05, 0.1), 500), strict=True)]
    now = Site(tmp_path, collate=lambda rows: torch.utils.data.default_collate([r[:2] for r in rows])).month(items)
    assert "only tensors, arrays, numbers and text can be kept" in now.problem and len(features(now)) > 400


def test_a_loops_loader_gets_kept_rows_in_the_types_of_its_own(tmp_path):
    def dataset(month):
        x, y = rows(month, (0.05, 0.1), 500)
        return TensorDataset(x, y.to(torch.int16))

    (site := Site(tmp_path)).month(dataset(1))
    both = rejoined(own := dataset(2), site.month(own).data)
    x, y = next(iter(DataLoader(both, len(both))))
    assert set(x[:, 0].tolist()) == {1, 2} and y.dtype == torch.int16 and y.equal(x[:, 1].to(y))


@pytest.mark.parametrize(("counts", "is_apart"), [((4000, 2000), True), ((200, 4000), False), ((4000, 200), False)])
def test_kept_rows_are_scored_apart_unless_too_few_would_leave_the_site(tmp_path, counts, is_apart):
    (site := Site(tmp_path)).month(rows(1, (0.1, 0), counts[0]))
    gradients = site.month(rows(2, (0, 0.1), counts[1]))
    states = dict.fromkeys(("average", "final", "parent"), state_of(model := gradients.model))
    sums = Judging(SITE, counts[1], TrainingPlan(0, 32, 0, least_rows=48), model, states).by_task(gradients)
    assert bool(sums.months) == is_apart != any("kept rows" in each for each in unchecked(sums, ["north"]))
    if is_apart:
        recent, earlier = (each.line_rows for each in sums.months)
        assert recent[1] == earlier[2] == 0 and np.add(recent, earlier).tolist() == list(sums.line_rows)


@pytest.mark.parametrize(("labels", "is_conflict"), [((0, 1, 2), False), ((0, 1, 1), True)])
def test_a_class_that_is_lost_in_this_months_rows_too_is_no_conflict(tmp_path, labels, is_conflict):
    """The parent fits both months, so dropping the kept rows would mend nothing."""
    (site := Site(tmp_path)).month(rows(0, (0.2, 0.2)))
    readings, classes = rows(1, (0.2, 0.2))
    gradients, model = site.month((readings, torch.tensor(labels)[classes])), nn.Linear(4, 3)
    weight = np.outer([0, 1, 2], [0, 1, 0, 0]).astype(np.float32)
    parent, final = ({"weight": weight, "bias": np.float32([0, -0.5, last])} for last in (-2, -9))
    states = {"average": parent, "final": final, "parent": parent}
    sums = Judging(SITE, 4000, TrainingPlan(0, 32, 0, least_rows=48), model, states).by_task(gradients)
    assert bool(conflicts(sums, None)) == is_conflict
