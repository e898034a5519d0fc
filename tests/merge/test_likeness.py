"""What an absent site's recorded means do to the verdict, with made-up sums and the means of real rows."""

from functools import cache

import numpy as np
import pytest
import torch

from skerry.formats.class_shares import QUANTITIES, encode_shares
from skerry.formats.tally import Tally
from skerry.formats.withheld import Paired, Scored, Withheld
from skerry.learning.statistics.class_means import ClassMeans
from skerry.learning.statistics.panel import STANDARD
from skerry.merge.seal.verdict import UNCOVERED, Standing, verdict
from tests.contracts import OTHER
from tests.merge.test_verdict import ROWS, recalls

CLASSES = 8


def normal(seed, *shape):
    return torch.randn(shape, generator=torch.Generator().manual_seed(seed))


def rows_of(site, own_share=0.0, offset=0.0):
    """That share of a site's rows has centres of its own."""
    labels, is_own = torch.arange(ROWS) % CLASSES, torch.arange(ROWS)[:, None] < own_share * ROWS
    centres = torch.where(is_own, normal(1000 + site, CLASSES, 16)[labels], normal(0, CLASSES, 16)[labels])
    return centres + offset * normal(2000 + site, 16) + normal(3000 + site, ROWS, 16), labels


def means_of(rows, spreads=(1,)):
    (means := ClassMeans(48, 16)).see(rows, OTHER)
    return means.encoded({-2: STANDARD, -1: STANDARD * spreads}.get, ROWS)


@cache
def usual_means(site):
    return means_of(rows_of(site))


def standing(rows, is_there):
    classes = encode_shares(np.bincount(rows[1]) / ROWS)
    return Standing(ROWS, is_there, is_there, classes, class_means=means_of(rows))


def decided(judges, absent, gain=0.07, copies=1):
    sites = [standing(each, True) for each in judges] + [standing(each, False) for each in absent]
    return verdict(recalls([500 * copies] * CLASSES, 0.86, 0.86 + gain, len(judges) * copies), None, sites * copies)


@pytest.mark.parametrize(("judges", "absent", "offset"), [(3, 1, 0), (8, 4, 0), (5, 1, 0.2)])
def test_a_moderate_gain_ships_where_the_absent_differ_no_more_than_the_judges_do(judges, absent, offset):
    sites = [rows_of(site, offset=offset) for site in range(judges + absent)]
    assert decided(sites[:judges], sites[judges:]).ships


@pytest.mark.parametrize(
    "rows",
    [
        pytest.param(rows_of(5, own_share=1), id="readings of its own"),
        pytest.param(rows_of(5, own_share=0.4), id="in some rows"),
        pytest.param((rows_of(5)[0], (rows_of(5)[1] + 1) % CLASSES), id="other labels"),
        pytest.param((3 * rows_of(5)[0], rows_of(5)[1]), id="another unit"),
    ],
)
def test_it_does_not_ship_past_a_site_that_is_unlike_them(rows):
    assert decided([*map(rows_of, range(5))], [rows]).trouble == UNCOVERED


def test_nor_where_every_site_has_readings_of_its_own():
    *judges, absent = (rows_of(site, own_share=0.5) for site in range(6))
    assert decided(judges, [absent]).trouble == UNCOVERED


def test_nor_where_means_cannot_tell_the_classes_apart():
    *judges, absent = ((normal(site, ROWS, 16), rows_of(site)[1]) for site in range(6))
    assert decided(judges, [absent]).trouble == UNCOVERED


@pytest.mark.parametrize(("own_share", "ships"), [(0, True), (1, False)])
def test_30_sites_of_600_that_no_judge_is_like_are_not_taken_for_a_sample_of_them(own_share, ships):
    assert decided([*map(rows_of, range(19))], [rows_of(19, own_share)], gain=0.01, copies=30).ships == ships


def test_a_salvage_that_shows_no_gain_does_not_blame_the_sites_that_it_goes_without():
    sites = 6 * [Standing(ROWS, True, True)] + 4 * [Standing(0, False, False, rows=ROWS, traced=ROWS, is_gone=True)]
    assert not any(verdict(recalls([500] * CLASSES, 0.86, 0.85, 6, loss=1.1), None, sites))


def power_of(site, wind=0.0, wiring=0, offset=0.0):
    """Sixteen sensors follow four states. The target is in whole kilowatts."""
    states = normal(site, ROWS, 4) + torch.tensor([wind, 0, 0, 0])
    power = states[:, 0] + 0.5 * states[:, 1].sin() + offset
    return states @ normal(100 + wiring, 4, 16) / 2, (3000 + 400 * power).round()


def with_r2(r2):
    return Scored(1 - r2, Tally("quantities", [[1], [1 - r2], [1 - r2], [0], [1]]).times(5 * ROWS))


@pytest.mark.parametrize(
    ("odd", "ships"),
    [({}, True), ({"wind": 0.4}, True), ({"wind": 2.0}, False), ({"wiring": 1}, False), ({"offset": 0.7}, False)],
    ids=str,
)
def test_a_regression_ships_a_moderate_gain_only_past_a_site_whose_rows_the_judges_have(odd, ships):
    check_regression([*(power_of(site, wind=(site - 2) / 4) for site in range(5)), power_of(5, **odd)], ships)


def turbine_of(site, targets, vane=1, warmer=0):
    """All sensors but the vane follow the wind. The first target's unit is far larger than the second's."""
    wind, other = normal(site, 2, ROWS, 1)
    features = torch.cat([wind + 0.2 * normal(100 + site, ROWS, 23), other], 1)
    return features, torch.cat([500 * wind, 0.8 * wind + 0.6 * vane * other + warmer], 1)[:, -targets:]


@pytest.mark.parametrize(
    ("targets", "odd"), [(1, {}), (2, {}), (1, {"vane": -1}), (2, {"vane": -1}), (2, {"warmer": 1})], ids=str
)
def test_neither_many_like_sensors_nor_a_large_unit_hide_how_a_site_differs(targets, odd):
    rows = [*(turbine_of(site, targets) for site in range(5)), turbine_of(5, targets, **odd)]
    check_regression(rows, not odd, (500, 1)[-targets:])


def check_regression(rows, ships, spreads=(1,)):
    means = [means_of(each, spreads) for each in rows]
    sites = [Standing(ROWS, at < 5, at < 5, QUANTITIES, class_means=each) for at, each in enumerate(means)]
    sums = Withheld(5 * ROWS, 5, 4000, 0, 5 * ROWS, 5 * ROWS, with_r2(0.93), with_r2(0.86), lead=Paired(10, 1.0))
    assert verdict(sums, None, sites)[:2] == (ships, None if ships else UNCOVERED)


def bearings_of(site, sensor=0, sensors=16):
    """All sensors follow the load, which is higher in a fault. Then one of them also reads a little high."""
    labels = torch.arange(ROWS) % 2
    features = normal(site, ROWS, 1) + labels[:, None] - 0.5 + 0.04 * normal(100 + site, ROWS, sensors)
    features[:, sensor] += 0.2 * labels
    return features, labels


@pytest.mark.parametrize(("sensor", "ships"), [(0, True), (1, False)])
def test_a_fault_that_shows_in_another_small_difference_between_sensors_is_not_the_judges(sensor, ships):
    sites = [*(standing(bearings_of(site), True) for site in range(3)), standing(bearings_of(3, sensor), False)]
    assert verdict(recalls([2000] * 2, 0.87, 0.97, 3), None, sites).ships == ships


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="so few rows do not show which directions are narrow")
def test_nor_is_it_among_very_many_sensors():
    sites = [standing(bearings_of(site, int(site == 3), sensors=600), site < 3) for site in range(4)]
    assert not verdict(recalls([2000] * 2, 0.87, 0.97, 3), None, sites).ships


@pytest.mark.parametrize("kind", ["classes", "quantities"])
def test_a_site_with_fewer_rows_of_very_many_sensors_is_like_the_judges(kind):
    def wide(site, rows):
        states, labels = normal(site, rows, 6), torch.arange(rows) % CLASSES
        states += 1.5 * normal(50, CLASSES, 6)[labels] * (kind == "classes")
        features = (states @ normal(51, 6, 400) + 0.3 * normal(100 + site, rows, 400)) / 3
        return features, labels if kind == "classes" else states[:, 0]

    rows = [wide(site, 1000 if site < 5 else 600) for site in range(6)]
    if kind == "classes":
        assert decided(rows[:5], rows[5:]).ships
    else:
        check_regression(rows, ships=True)


def quadrants_of(site, sign):
    features = normal(site, ROWS, 16)
    labels = (sign * features[:, 0] * features[:, 1] > 0).long()
    features[:, 2:] += labels[:, None]
    return features, labels


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the features hardly see products of two sensors")
def test_nor_is_a_site_whose_classes_differ_only_in_their_shape():
    sites = [standing(quadrants_of(site, -1 if site == 3 else 1), site < 3) for site in range(4)]
    assert not verdict(recalls([2000] * 2, 0.87, 0.97, 3), None, sites).ships
