"""Withheld rows are as unseen as held-out ones."""

import numpy as np
import pytest
import torch
from torch.utils.data import ConcatDataset, TensorDataset

from skerry.learning.align.withheld import split_rows, withheld_rows


def windows(lengths, step=1, form=lambda x: x):
    """Of 30 readings of two signals. The label is the series."""
    parts = [form(torch.randn(length, 2).unfold(0, 30, step)) for length in lengths]
    return TensorDataset(torch.cat(parts), torch.cat([torch.full([len(part)], at) for at, part in enumerate(parts)]))


def test_withheld_rows_are_few_and_apart_from_the_training_rows():
    data = TensorDataset(torch.randperm(1000, generator=torch.Generator().manual_seed(0)))
    training, steering, judging = ([int(row[0]) for row in part] for part in split_rows(data, site=3, sites=16, seed=1))
    assert len(steering) == len(judging) == 40
    assert sorted(training + steering + judging) == list(range(1000))
    assert list(map(len, withheld_rows(range(16_000_000), site=0, sites=600, seed=1))) == [32, 32, 64]


@pytest.mark.parametrize(("rows", "judging"), [(200, 24), (1000, 64), (2000, 80)])
def test_a_small_fleet_withholds_more_to_judge_by(rows, judging):
    assert len(withheld_rows(range(rows), site=0, sites=4, seed=1).judging) == judging


@pytest.mark.parametrize("together", [1, 8])
@pytest.mark.parametrize("rows", [100, 510, 1500, 2000, 60_000])
def test_no_row_that_has_trained_is_withheld_once_more_are_added(rows, together):
    before, *later = (
        withheld_rows(range(rows + more), site=1, sites=4, seed=0, together=together) for more in (0, 1, 77, 9 * rows)
    )
    for after in later:
        for old, new in zip(before, after, strict=True):
            assert {row for row in new if row < rows - together} <= set(old)


@pytest.mark.parametrize("step", [1, 5])
@pytest.mark.parametrize("form", [lambda x: x, lambda x: x.mT, lambda x: x.mT.flatten(1)])
def test_withheld_windows_of_a_long_series_share_no_reading_with_those_that_are_trained_on(step, form):
    data = windows([5000 * step], step, form)
    steering, judging, untrained = withheld_rows(data, site=0, sites=16, seed=1)
    trained, withheld = np.setdiff1d(np.arange(len(data)), untrained), steering + judging
    assert np.abs(np.array(steering)[:, None] - judging).min() >= 30 // step
    assert min(len(steering), len(judging)) >= 24
    assert len(withheld) >= 32 and len(trained) > 4500
    assert np.abs(trained[:, None] - withheld).min() == 30 // step


@pytest.mark.parametrize("length", [1000, 1500, 2300])
def test_a_site_with_room_for_few_stretches_has_one_to_steer_by_and_one_to_judge_by(length):
    data = windows([length])
    for seed in range(25):
        steering, judging, untrained = withheld_rows(data, site=0, sites=4, seed=seed)
        assert steering and judging and len(untrained) <= 4 * 66


def test_short_series_are_withheld_whole_by_nearly_every_site():
    data, counts = windows([130, 160, 190, 200, 220, 250]), []
    for site in range(32):
        training, *parts = ({int(row[1]) for row in part} for part in split_rows(data, site=site, sites=16, seed=1))
        withheld = set().union(*parts)
        assert training.isdisjoint(withheld) and len(training | withheld) == 6
        counts.append(len(withheld))
    assert max(counts) == 1 and sum(counts) > 24


@pytest.mark.parametrize("together", [1, 32])
@pytest.mark.parametrize("lasts", [4, 8, 20])
def test_no_state_of_a_slow_log_both_trains_and_is_withheld(lasts, together):
    torch.manual_seed(0)
    readings = torch.randn(12_000 // lasts, 32).repeat_interleave(lasts, 0) + 0.1 * torch.randn(12_000, 32)
    steering, judging, untrained = withheld_rows(TensorDataset(readings), site=0, sites=4, seed=0, together=together)
    trained = np.setdiff1d(np.arange(12_000), untrained)
    assert len(judging) >= 32 and len(trained) > 10_000
    assert set(trained // lasts).isdisjoint(row // lasts for row in steering + judging)


def test_nor_does_one_of_a_log_that_has_a_line_for_each_turbine_at_each_time():
    torch.manual_seed(0)
    states = torch.arange(1500).view(250, 6).repeat_interleave(8, 0).flatten()
    readings = torch.randn(1500, 32)[states] + 0.1 * torch.randn(12_000, 32)
    steering, judging, untrained = withheld_rows(TensorDataset(readings), site=0, sites=4, seed=0)
    trained = states[np.setdiff1d(np.arange(12_000), untrained)]
    assert len(judging) >= 32 and set(trained.tolist()).isdisjoint(states[steering + judging].tolist())


def test_rows_that_are_only_sorted_by_class_are_withheld_one_by_one():
    torch.manual_seed(0)
    readings = 5 * torch.randn(4, 8).repeat_interleave(2000, 0) + torch.randn(8000, 8)
    assert len(withheld_rows(TensorDataset(readings), site=0, sites=4, seed=0).judging) == 320


def test_all_copies_of_a_repeated_row_train_or_none_does():
    torch.manual_seed(0)
    originals = torch.cat([torch.arange(1500), torch.arange(1500, 2000).repeat(9)])
    steering, judging, untrained = withheld_rows(
        TensorDataset(torch.randn(2000, 8)[originals]), site=0, sites=4, seed=0
    )
    trained = set(originals[np.setdiff1d(np.arange(6000), untrained)].tolist())
    assert trained.isdisjoint(originals[steering + judging].tolist())
    assert len(judging) == 240 and len(set(judging)) == 80 and len(trained) == 1840


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="they look like rare rows that were repeated on purpose")
def test_every_alarm_pattern_that_recurs_trains():
    torch.manual_seed(0)
    patterns = torch.randint(150, (5000,))
    data = TensorDataset((torch.rand(150, 32) < 0.2).float()[patterns])
    untrained = withheld_rows(data, site=0, sites=4, seed=0).untrained
    assert len(set(patterns[np.setdiff1d(np.arange(5000), untrained)].tolist())) == 150


def test_small_sites_withhold_their_share_by_chance():
    counts = [len(withheld_rows(range(5), site=site, sites=1000, seed=1).steering) for site in range(1000)]
    assert max(counts) == 1
    assert 150 < sum(counts) < 250
    counts = [len(withheld_rows(range(5), site=site, sites=1000, seed=1).untrained) for site in range(1000)]
    assert max(counts) == 1 and 700 < sum(counts) < 900
    assert not any(len(withheld_rows(range(1), site=site, sites=1000, seed=1)[2]) for site in range(200))


def test_all_copies_of_a_row_in_a_concatenated_dataset_train_or_none_does():
    _, judging, untrained = withheld_rows(
        ConcatDataset([TensorDataset(torch.randn(500, 8))] * 4), site=0, sites=4, seed=0
    )
    assert {(row + 500) % 2000 for row in judging} <= set(untrained)


UNSEEN = pytest.mark.xfail(strict=True, raises=AssertionError, reason="these twins cannot be told from sound rows")


@pytest.mark.parametrize("together", [1, 32])
@pytest.mark.parametrize(
    "kind",
    ["many", "gaps", "long", *(pytest.param(each, marks=UNSEEN) for each in ("shuffled", "fast", "shuffled fast"))],
)
def test_no_state_of_a_log_of_several_turbines_both_trains_and_is_withheld(kind, together):
    random, turbines, lasts = np.random.default_rng(0), 40 if kind == "many" else 6, 100 if kind == "long" else 8
    times = np.arange(12_000 // turbines)[:, None] + random.integers(lasts, size=turbines)
    states = (times // lasts * turbines + np.arange(turbines)).ravel()
    states = states if kind == "many" else states[random.random(len(states)) > 0.05]
    states = random.permutation(states) if "shuffled" in kind else states
    readings = random.normal(size=(states.max() + 1, 32))[states] + random.normal(0, 0.1, (len(states), 32))
    readings[:, 12:] += random.normal(0, 10 * ("fast" in kind), (len(states), 20))
    data = TensorDataset(torch.tensor(readings), torch.tensor(states % 4))
    steering, judging, untrained = withheld_rows(data, site=0, sites=4, seed=0, together=together)
    assert steering and judging and len(untrained) < 0.2 * len(states)
    assert set(np.delete(states, untrained)).isdisjoint(states[steering + judging])
    assert set(states[steering]).isdisjoint(states[judging])


@pytest.mark.parametrize("kind", ["loose", "tight", "held out", "classes"])
def test_signatures_that_recur_are_no_twins(kind):
    def rows(count):
        drawn = torch.randint(500, [count])
        readings = signatures[drawn] + (0.6 if kind == "loose" else 0.1) * torch.randn(count, 64)
        return TensorDataset(readings, drawn if kind == "classes" else drawn % 4)

    torch.manual_seed(0)
    signatures = torch.randn(500, 64)
    found = withheld_rows(
        rows(4000), site=0, sites=4, seed=0, heldout=lambda: rows(300) if kind == "held out" else None
    )
    assert list(map(len, found)) == [160, 160, 320]


@pytest.mark.parametrize("columns", [1, 2, 5, 30])
@pytest.mark.parametrize("categories", [0, 6])
def test_independent_rows_have_no_twins(columns, categories):
    torch.manual_seed(0)
    readings = torch.cat([torch.randn(4000, columns).exp(), torch.randint(3, [4000, categories])], 1)
    assert list(map(len, withheld_rows(TensorDataset(readings), site=0, sites=4, seed=0))) == [160, 160, 320]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="so many rows are not compared")
def test_copies_are_found_among_millions_of_rows():
    data = TensorDataset(torch.randn(1_100_000, 2).repeat(2, 1))
    _, judging, untrained = withheld_rows(data, site=0, sites=4, seed=0)
    assert {(row + 1_100_000) % 2_200_000 for row in judging} <= set(untrained)


def test_columns_that_describe_a_turbine_make_no_twins_of_its_rows():
    torch.manual_seed(0)
    readings = torch.cat([torch.randn(30, 3).repeat_interleave(200, 0), torch.randn(6000, 17)], 1)
    assert list(map(len, withheld_rows(TensorDataset(readings), site=0, sites=4, seed=0))) == [240, 240, 480]


def log_of(rows, turbines, lasts):
    random, line = np.random.default_rng(0), np.arange(rows)
    states = line // turbines // lasts * turbines + line % turbines
    readings = random.normal(size=(4000, 32))[states] + random.normal(0, 0.1, (rows, 32))
    return torch.tensor(readings), states


def test_every_drawn_row_of_a_long_state_that_is_withheld_judges():
    is_there = np.random.default_rng(1).random(12_600) > 0.05
    readings, states = (each[is_there] for each in log_of(12_600, 6, 100))
    _, judging, _ = withheld_rows(TensorDataset(readings), site=0, sites=4, seed=0)
    assert len(judging) > 3 * len(set(states[judging])) > 0


def test_a_log_that_grows_and_is_standardised_anew_judges_by_rows_that_have_not_trained():
    def drawn(rows):
        readings = log_of(12_040, 40, 8)[0][:rows]
        return withheld_rows(TensorDataset((readings - readings.mean(0)) / readings.std(0)), site=0, sites=4, seed=0)

    assert np.isin(drawn(12_040).judging, drawn(12_000).untrained).mean() > 0.95


@UNSEEN
def test_no_state_that_outlasts_a_window_both_trains_and_is_withheld():
    readings, states = log_of(12_000, 1, 8)
    _, judging, untrained = withheld_rows(TensorDataset(readings.unfold(0, 2, 1)), site=0, sites=4, seed=0)
    assert set(np.delete(states[:-1], untrained)).isdisjoint(states[judging])


def test_near_copies_are_twins_if_held_out_rows_have_none():
    torch.manual_seed(0)
    data, heldout = (TensorDataset(torch.randn(500, 32).repeat(8, 1) + 0.1 * torch.randn(4000, 32)) for _ in range(2))
    _, judging, untrained = withheld_rows(data, site=0, sites=4, seed=0, heldout=lambda: heldout)
    assert judging and {(row + 500) % 4000 for row in judging} <= set(untrained)


@pytest.mark.parametrize("lengths", [[200], [250], [330], [130, 140, 150]])
def test_every_site_with_a_short_log_of_windows_has_rows_to_judge_by(lengths):
    data = windows(lengths)
    for site in range(25):
        steering, judging, untrained = withheld_rows(data, site=site, sites=8, seed=0)
        trained = np.setdiff1d(np.arange(len(data)), untrained)
        assert judging and len(trained) >= len(data) / 2
        assert len(lengths) > 1 or np.abs(trained[:, None] - (steering + judging)).min() == 30


def test_a_small_log_that_is_read_in_order_still_has_rows_to_steer_and_to_judge_by():
    torch.manual_seed(0)
    states = torch.arange(1600) // 320 * 40 + torch.arange(1600) % 40
    data = TensorDataset(torch.randn(200, 32)[states] + 0.1 * torch.randn(1600, 32))
    for site in range(4):
        steering, judging, untrained = withheld_rows(data, site=site, sites=4, seed=0, together=32)
        assert steering and judging and len(untrained) < 800
        assert set(np.delete(states.numpy(), untrained)).isdisjoint(states[steering + judging].tolist())
