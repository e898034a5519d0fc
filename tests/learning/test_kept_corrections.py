"""Kept rows follow the user's corrections, and none counts for more than it did in its own month."""

from functools import partial

import numpy as np
import pytest
import torch
from torch import nn

import skerry
from skerry.data import agreement
from skerry.data.batches import row_count, take
from skerry.learning import kept
from skerry.learning.kept import Keeping
from skerry.passes.source.task_gradients import TaskGradients
from skerry.tasks import loading
from skerry.tasks.loading import Task
from skerry.tasks.targets import Targets
from tests.learning.test_kept import SITE, Site, distinct, features, rows, shares_in

TURBINES, READINGS = 3, 400


def lines_of(month, random):
    """Each reading tells its month, its turbine and its time, which together name it."""
    places = [(turbine, 1000 * month + at) for turbine in range(TURBINES) for at in range(READINGS)]
    return {(month, *place): (round(random.normal(), 3), int(random.random() < 0.1)) for place in places}


def read(folder, lines, **options):
    text = [f"{month},{turbine},{at},{x},T{turbine},{at},{y}" for (month, turbine, at), (x, y) in lines.items()]
    (path := folder / "export.csv").write_text("\n".join(["a,b,c,d,Turbine,Time,State", *text, ""]))
    agreement.forget()
    options = {"time": "Time", "group": "Turbine", "cache": folder / "cache", **options}
    return skerry.read_rows(path, features=list("abcd"), label="State", **options)


def added(gradients):
    """The names of the kept rows that the month has, whatever their use."""
    places = torch.arange(gradients.own_rows, row_count(gradients.data))
    return {tuple(map(int, each[:3])) for each in take(gradients.data, places)[0].tolist()} if len(places) else set()


@pytest.mark.parametrize("seed", range(6))
def test_rotated_rows_are_kept_and_those_that_were_deleted_or_changed_never_come_back(tmp_path, seed):
    random, site = np.random.default_rng(seed), Site(tmp_path)
    lines, rotated, edited = {}, set(), set()
    for month in range(1, 6):
        if month == 4 or (lines and random.random() < 0.5):
            first_s = 1000 * (month - random.integers(1, 3)) + random.choice([0, 100])
            rotated |= {name for name in lines if name[2] < first_s}
            lines = {name: each for name, each in lines.items() if name not in rotated}
        for _ in range(3 * bool(lines)):
            turbine, first_s = random.integers(TURBINES), 1000 * (month - 1) + random.integers(150, 300)
            how = random.choice(["deleted", "relabelled", "mended"])
            for name in [name for name in lines if name[1] == turbine and first_s <= name[2] < first_s + 20]:
                x, y = lines.pop(name)
                lines |= {} if how == "deleted" else {name: (x, 1 - y) if how == "relabelled" else (x + 1, y)}
                edited |= {name} if how == "deleted" else set()
        lines |= lines_of(month, random)
        now = site.month(read(tmp_path, lines))
        assert now.problem is None and added(now) <= rotated
        assert len(added(now)) >= 0.9 * len(rotated)  # all but the gaps around withheld rows
    assert edited and rotated


def test_a_few_old_rows_beside_this_months_cost_none_of_the_others(tmp_path):
    random, site = np.random.default_rng(0), Site(tmp_path)
    site.month(read(tmp_path, first := lines_of(1, random)))
    faults = {name: each for name, each in first.items() if each[1]}
    assert len(added(site.month(read(tmp_path, faults | lines_of(2, random))))) > 0.9 * (len(first) - len(faults))


def test_a_relabelled_fault_does_not_come_back_although_it_is_most_of_a_turbines_kept_rows(tmp_path, monkeypatch):
    monkeypatch.setattr(kept, "CLASS_ROWS", 100)
    random, site = np.random.default_rng(0), Site(tmp_path)
    lines = {name: (x, 0) for name, (x, _) in lines_of(1, random).items()}
    spell = {name: (x, 1) for name, (x, _) in lines.items() if name[1] == 0 and 1100 <= name[2] < 1200}
    site.month(read(tmp_path, lines | spell))
    assert not added(site.month(read(tmp_path, lines | {name: (x, 2) for name, (x, _) in spell.items()})))


def test_the_oldest_twelfth_of_a_rolling_window_keeps_its_share(tmp_path):
    site, year = Site(tmp_path, skerry.Quantities()), [rows(month, (), 1000)[0] for month in range(13)]
    site.month((readings := torch.cat(year[:12]), readings[:, 2]))
    trained = features(site.month((readings := torch.cat(year[1:]), readings[:, 2])))
    assert 0.75 / 12 < (trained[:, 0] == 0).float().mean() <= 1 / 12


def test_rows_without_times_that_were_cut_out_count_for_no_more_than_they_did(tmp_path):
    site, months = Site(tmp_path, skerry.Quantities()), [rows(month, (), 3000)[0] for month in (1, 2, 3)]
    site.month((months[0], months[0][:, 2]))
    for count in 2, 3:
        readings = torch.cat(months[:count])[30:]
        trained = features(site.month((readings, readings[:, 2])))
        cut_out = distinct(months[0][:30])
        assert sum(tuple(each) in cut_out for each in trained.tolist()) / len(trained) <= 30 / 3000


def test_kept_rows_outside_the_targets_range_neither_train_nor_judge(tmp_path, monkeypatch):
    site, readings = Site(tmp_path, skerry.Quantities()), rows(1, ())[0]
    site.month((readings, readings[:, 2]))
    monkeypatch.setattr(loading, "Targets", partial(Targets, real=((-1, 1),)))
    now = site.month((readings := rows(2, ())[0], readings[:, 2].clamp(-1, 1)))
    targets = take(now.data, torch.arange(4000, row_count(now.data)))[1]
    assert len(targets) > 2000 and targets.abs().max() <= 1


def test_a_class_stays_retired_beside_a_loss_that_ignores_a_label(tmp_path):
    (site := Site(tmp_path)).month(rows(1, (0.05, 0.1)))
    site.state(skerry.Classes(["ok", "ice", "gear"], retired=["ice"]))
    site._module.loss = nn.CrossEntropyLoss(ignore_index=-1)
    assert shares_in(features(site.month(rows(2, (0, 0)))))[1:] == [0, pytest.approx(0.14, abs=0.03)]


@pytest.mark.parametrize(("excluded_in", "months"), [((), {1, 2, 3}), (("2",), {1, 3})])
def test_a_file_of_0_14_loses_its_newest_rows_only_if_the_site_may_have_refused_them(tmp_path, excluded_in, months):
    site = Site(tmp_path)
    site.month(rows(1, (0.05, 0.1))), site.month(rows(2, (0.05, 0.1)))
    stored = torch.load(path := tmp_path / "2.pt")
    del stored["rows"]["moments"]
    torch.save(stored | {"format": 1}, path)
    site._module.site_data = lambda _: rows(3, (0.05, 0.1))
    task, keeping = Task("task", site._module), Keeping(None, [path], excluded_in=excluded_in)
    now = TaskGradients(task, nn.Linear(4, 3), task.site_data(SITE), SITE, keeping=keeping)
    assert now.problem is None and set(features(now)[:, 0].tolist()) == months
