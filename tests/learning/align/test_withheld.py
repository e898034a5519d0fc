"""Withheld rows are as unseen as held-out ones."""

import numpy as np
import pytest
import torch
from torch.utils.data import TensorDataset

from skerry.learning.align.withheld import split_rows, withheld_rows


def windows(lengths, step=1, form=lambda x: x):
    """Of 30 readings of two signals. The label is the series."""
    parts = [form(torch.randn(length, 2).unfold(0, 30, step)) for length in lengths]
    return TensorDataset(torch.cat(parts), torch.cat([torch.full([len(part)], at) for at, part in enumerate(parts)]))


def test_withheld_rows_are_few_and_apart_from_the_training_rows():
    data = TensorDataset(torch.arange(1000))
    training, withheld = ([int(row[0]) for row in part] for part in split_rows(data, site=3, sites=16, seed=1))
    assert len(withheld) == 40
    assert sorted(training + withheld) == list(range(1000))
    assert len(withheld_rows(range(16_000_000), site=0, sites=600, seed=1)[0]) == 32


@pytest.mark.parametrize("step", [1, 5])
@pytest.mark.parametrize("form", [lambda x: x, lambda x: x.mT, lambda x: x.mT.flatten(1)])
def test_withheld_windows_of_a_long_series_share_no_reading_with_those_that_are_trained_on(step, form):
    data = windows([5000 * step], step, form)
    withheld, untrained = withheld_rows(data, site=0, sites=16, seed=1)
    trained = np.setdiff1d(np.arange(len(data)), untrained)
    assert len(withheld) >= 32 and len(trained) > 4500
    assert np.abs(trained[:, None] - withheld).min() == 30 // step


def test_short_series_are_withheld_whole_by_nearly_every_site():
    data, counts = windows([130, 160, 190, 200, 220, 250]), []
    for site in range(32):
        training, withheld = ({int(row[1]) for row in part} for part in split_rows(data, site=site, sites=16, seed=1))
        assert training.isdisjoint(withheld) and len(training | withheld) == 6
        counts.append(len(withheld))
    assert max(counts) == 1 and sum(counts) > 24


def test_small_sites_withhold_their_share_by_chance():
    counts = [len(withheld_rows(range(5), site=site, sites=1000, seed=1)[0]) for site in range(1000)]
    assert max(counts) == 1
    assert 150 < sum(counts) < 250
    assert not any(len(withheld_rows(range(1), site=site, sites=1000, seed=1)[0]) for site in range(200))
