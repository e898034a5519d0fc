"""Which absences are worth how long a wait."""

from types import SimpleNamespace

import numpy as np
import pytest
import torch

from skerry.formats.class_shares import encode_shares
from skerry.formats.manifest import Record
from skerry.merge.align.holding import REBOOT_S, Waits
from skerry.tasks.contract import Contract
from skerry.tasks.objective import Objective
from skerry.trainer.class_counter import ClassCounter

LEFT_S, SPARE_S = 1000, 100


def wait_s(counts, away):
    return wait_by_records_s([encode_shares(each / each.sum()) for each in counts], away)


def wait_by_records_s(records, away):
    return stakes_of(records).wait_s(away, LEFT_S, SPARE_S, 0)


def stakes_of(classes, may_miss=0.1):
    records = (Record(site, b"", 1000, 1, classes=each) for site, each in enumerate(classes))
    return Waits(SimpleNamespace(duration_s=3600), records, may_miss)


@pytest.mark.parametrize("sites", [4, 5, 8])
def test_a_site_whose_class_the_others_have_a_little_of_does_not_make_the_run_late(sites):
    assert wait_s(1 + 19 * np.eye(sites), [0]) == SPARE_S


@pytest.mark.parametrize(("rows", "expected_s"), [(0, 0), (0.05, REBOOT_S), (5, LEFT_S)])
def test_the_wait_for_a_light_site_goes_by_its_rows_of_a_class_that_no_other_has(rows, expected_s):
    counts = np.pad(np.ones((16, 5)), ((0, 0), (0, 1)))
    counts[0, -1] = rows
    assert wait_s(counts, [0]) == expected_s


@pytest.mark.parametrize(("share", "expected_s"), [(0.05, 0), (0.45, SPARE_S)])
def test_ordinary_weather_takes_a_large_skewed_fleet_only_spare_time(share, expected_s):
    counts = np.random.default_rng(0).dirichlet(np.full(16, 0.05), 600)
    assert wait_s(counts, range(round(600 * share))) == expected_s


def test_most_of_the_weight_is_awaited_until_the_deadline():
    assert wait_s(np.ones((8, 5)), range(5)) == LEFT_S


@pytest.mark.parametrize("each", [64, 65, 75, 250, 5000])
@pytest.mark.parametrize("away", range(4))
def test_a_site_with_a_quarter_of_the_classes_is_awaited_however_many_they_are(each, away):
    assert wait_s(np.eye(4).repeat(each, axis=1), [away]) == LEFT_S


@pytest.mark.parametrize("own", [5, 300, 999])
def test_so_is_a_light_site_with_one_common_class_of_its_own_among_a_thousand(own):
    counts = np.ones((16, 1000))
    counts[:, own] = 0
    counts[0, own] = 1000
    assert wait_s(counts, [0]) == LEFT_S


@pytest.mark.parametrize(("dead", "expected_s"), [(1, 0), (30, SPARE_S)])
def test_ordinary_deaths_do_not_make_a_run_with_a_thousand_classes_late(dead, expected_s):
    assert wait_s(np.random.default_rng(0).dirichlet(np.full(1000, 0.3), 600), range(dead)) == expected_s


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its record is like that of a site with all classes")
def test_a_light_site_with_many_rare_classes_of_its_own_is_awaited_until_the_deadline():
    assert wait_s(np.eye(16).repeat(64, axis=1), [15]) == LEFT_S


def wait_by_batches_s(last, dtype=torch.int64, kind="classes"):
    """Four sites, whose batches have the site's own number before that tensor."""
    counters = [ClassCounter() for _ in range(4)]
    objective = Objective(kind, None, Contract(split=lambda batch: batch[:2]))
    for site, counter in enumerate(counters):
        counter.see((torch.ones(64, 2), torch.full((64,), site, dtype=dtype), last), objective)
    return wait_by_records_s([counter.shares for counter in counters], [1])


@pytest.mark.parametrize("weights", [torch.linspace(0.5, 1.5, 64), torch.tensor([0.5, 2]).repeat(32)])
def test_a_site_whose_rows_have_weights_after_their_labels_is_awaited(weights):
    assert wait_by_batches_s(weights) == LEFT_S


def test_a_regression_with_whole_numbers_for_targets_is_not():
    assert wait_by_batches_s(torch.linspace(0.5, 1.5, 64), kind="quantities") == SPARE_S


def test_a_site_whose_rows_have_a_mask_after_their_labels_is_awaited():
    assert wait_by_batches_s(torch.arange(64) % 8 > 0) == LEFT_S


def test_so_is_one_whose_labels_before_the_weights_are_floats():
    assert wait_by_batches_s(torch.linspace(0.5, 1.5, 64), torch.float32) == LEFT_S


def test_a_site_that_only_may_have_classes_of_its_own_sets_no_pace():
    assert not stakes_of(4 * [encode_shares(np.full(304, 1 / 304))]).has_own_classes([1])


def test_one_common_class_of_a_tiny_site_is_not_taken_for_a_large_share_of_a_thousand():
    counts = np.ones((600, 1000))
    counts[0, 7] = 100
    assert wait_s(counts, [0]) == 0


@pytest.mark.parametrize(("may_miss", "expected_s"), [(0.05, SPARE_S), (0.1, 0)])
def test_the_contract_says_how_much_weight_the_passes_wait_for(may_miss, expected_s):
    assert stakes_of([b""] * 16, may_miss).wait_s([0], LEFT_S, SPARE_S, 0) == expected_s
