"""What a site records of where its rows lie."""

import numpy as np
import pytest
import torch

from skerry.formats.class_means import affordable_classes, decode_halves, decode_means
from skerry.learning.statistics.class_means import ClassMeans
from skerry.learning.statistics.panel import STANDARD
from tests.contracts import OTHER


def recorded(batches, site_rows=10**6, scales=STANDARD, decode=decode_means):
    means = ClassMeans(48, 16)
    for batch in batches:
        means.see(batch, OTHER)
    return decode(means.encoded(lambda _: scales, site_rows))


def rows(*counts):
    labels = torch.arange(len(counts)).repeat_interleave(torch.tensor(counts))
    return torch.randn(len(labels), 8, generator=torch.Generator().manual_seed(0)) + labels[:, None], labels


def test_a_class_of_too_few_rows_has_no_mean_however_often_they_train():
    assert list(recorded([rows(200, 47, 48)] * 100)) == [0, 2]


def test_nor_has_it_if_a_loop_noises_them():
    features, labels = rows(200, 20)
    assert list(recorded([(features + 0.01 * n, labels) for n in range(10)], site_rows=220)) == [0]


def test_rows_that_train_again_make_a_mean_no_surer():
    assert recorded([rows(100)] * 50)[0].noise == recorded([rows(100)])[0].noise


def test_neither_a_unit_nor_a_spike_nor_a_gap_moves_a_mean():
    features, labels = rows(1000)
    (raw := 1000 + 50 * features)[[0, 1], 0] = torch.tensor([1e30, torch.nan])
    ours, theirs = recorded([(features, labels)])[0], recorded([(raw, labels)], scales=np.array([[1000.0], [50]]))[0]
    assert ((ours.features - theirs.features) ** 2).sum() < ours.noise


@pytest.mark.parametrize(
    "batches",
    [
        pytest.param([(torch.randn(99, 8), torch.randn(99))], id="quantities"),
        pytest.param([(torch.randn(99, 8), torch.ones(99, 3))], id="several flags"),
        pytest.param([(torch.randn(99, steps, 2), torch.ones(99)) for steps in (4, 5, 4)], id="rows of any length"),
        pytest.param([(torch.randn(99, 8).to_sparse(), torch.ones(99))], id="sparse rows"),
        pytest.param([(torch.tensor(1.0), torch.ones(99)), torch.ones(99), ValueError()], id="no rows"),
    ],
)
def test_other_batches_give_no_means(batches):
    assert not recorded(batches)


def test_a_short_life_does_not_replace_the_means_of_a_longer_one():
    first, second = ClassMeans(48, 16), ClassMeans(48, 16)
    first.see(rows(200, 200), OTHER)
    encoded = first.encoded(lambda _: STANDARD, 400)
    second.load_state_dict(first.state_dict())
    second.see(rows(100), OTHER)
    assert second.encoded(lambda _: STANDARD, 400) == encoded


def test_a_small_budget_in_a_large_fleet_pays_for_none():
    assert [affordable_classes(budget, [range(30)] * 20) for budget in (2e6, 1e9)] == [0, 16]


def test_quantities_have_a_low_and_a_high_half_whose_targets_no_spike_moves():
    (targets := torch.linspace(0, 1, 1000)[:, None].repeat(1, 2))[-1, 0] = 1e30
    low, high = recorded([(rows(1000)[0], targets)], decode=decode_halves)
    assert (low.target, high.target) == pytest.approx((0.5, 1.5), abs=0.01)


@pytest.mark.parametrize(
    ("counts", "classes", "halves"), [([1] * 95, 0, 0), ([1] * 96, 0, 2), ([100, 50, 50], 3, 2), ([100, 99, 1], 2, 0)]
)
def test_no_half_shows_a_few_rows_alone_or_beside_the_classes_in_it(counts, classes, halves):
    features, labels = rows(*counts)
    found = [recorded([(features, labels.float())], decode=each) for each in (decode_means, decode_halves)]
    assert [*map(len, found)] == [classes, halves]
