"""Open bugs: kept rows are made up, lost or out of date."""

from itertools import count
from types import SimpleNamespace

import numpy as np
import pytest
import torch

import skerry
from skerry.data.batches import row_count, take
from skerry.formats.lineage import Names
from skerry.learning import kept
from tests.learning.test_kept import Site, features, rows


def open_case(value, reason):
    return pytest.param(value, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason))


@pytest.mark.parametrize("colder", [0, open_case(11, reason="old rows get the readings of this month's nearest row")])
def test_a_new_sensor_gets_no_readings_in_old_rows_that_contradict_their_targets(tmp_path, colder):
    """The oil's temperature is the air's plus the load. Only the second month records the air."""
    torch.manual_seed(0)
    old, new = torch.randn(4000, 3) - torch.tensor([0, 0, colder]), torch.randn(4000, 3)
    (site := Site(tmp_path, skerry.Quantities(), Names(("load", "wind")))).month((old[:, :2], old[:, 0] + old[:, 2]))
    site.state(skerry.Quantities(), Names(("load", "wind", "air")))
    trained = site.month((new, new[:, 0] + new[:, 2])).training_rows
    x, y = take(trained, torch.arange(row_count(trained)))
    assert (x[:, 0] + x[:, 2] - y).square().nanmean() < 0.5


@pytest.mark.parametrize("targets", [1, open_case(2, reason="old rows are padded for new flags, but not for targets")])
def test_kept_rows_still_train_once_a_target_is_added(tmp_path, targets):
    january, may = (rows(month, ())[0] for month in (1, 5))
    (site := Site(tmp_path, skerry.Quantities())).month((january, january[:, 2:3]))
    assert set(features(site.month((may, may[:, 2 : 2 + targets])))[:, 0].tolist()) == {1, 5}


@pytest.mark.parametrize("text", [str, open_case(np.str_, reason="torch writes NumPy's scalars, and loads none")])
def test_kept_rows_may_hold_text_from_an_array(tmp_path, text):
    def named(x, y):
        return [{"x": each, "turbine": text("T1"), "y": int(label)} for each, label in zip(x, y, strict=True)]

    (site := Site(tmp_path, split=lambda batch: (batch["x"], batch["y"]))).month(named(*rows(1, (0.05, 0.1), 500)))
    assert site.month(named(*rows(2, (0, 0.1), 500))).problem is None


@pytest.mark.parametrize("batch_s", [0, open_case(1, reason="it chooses only among the rows that it reads in 10 s")])
def test_a_site_that_is_long_to_read_keeps_the_rows_of_a_rare_fault(tmp_path, monkeypatch, batch_s):
    """On this clock it has time for a fifteenth of its rows, as a site with 17 million has."""
    monkeypatch.setattr(kept, "time", SimpleNamespace(monotonic=count(0, batch_s).__next__))
    trained = features((site := Site(tmp_path)).month(rows(1, (0.003, 0.1), 40_000)))
    now = site.month(rows(2, (0, 0.1)))
    added = features(now, torch.arange(now.own_rows, row_count(now.data)))
    assert (added[:, 1] == 1).sum() > 0.6 * (trained[:, 1] == 1).sum()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a row without a time is known only with its label")
def test_rows_without_times_that_were_relabelled_no_longer_train_with_their_old_label(tmp_path):
    (site := Site(tmp_path)).month(first := rows(1, (0.1, 0)))
    x, y = map(torch.cat, zip(first, rows(2, (0.1, 0)), strict=True))
    trained = site.month((x, y.masked_fill((y == 1) & (x[:, 2] > 0), 2))).training_rows
    x, y = take(trained, torch.arange(row_count(trained)))
    assert not ((y == 1) & (x[:, 2] > 0)).any()
