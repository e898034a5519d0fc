"""Withheld rows are as unseen as held-out ones, and every class and pattern still trains."""

from functools import partial

import numpy as np
import pytest
import torch
from torch.utils.data import ConcatDataset, Subset, TensorDataset

from skerry import Contract, read_rows
from skerry.data.batches import Rows, as_data
from skerry.data.usable import usable_rows
from skerry.errors import BadInput
from skerry.tasks.objective import Objective
from skerry.validation.copies import LINGERS, MISLEADING, RECURS, REPEATED
from skerry.validation.labels import stated_labels
from tests.validation.logs import (
    as_file,
    as_tensors,
    cut_of,
    lines_of,
    log_of,
    states_of,
    trained,
    windows,
    withholding,
)


@pytest.fixture(autouse=True)
def _seeded():
    torch.manual_seed(0)


def test_withheld_rows_are_few_and_apart_from_the_training_rows():
    data = TensorDataset(torch.arange(2000), torch.randn(2000, 4))
    cut = cut_of(data, site=3, sites=16)
    training = [int(row[0]) for row in cut.training(data)]
    assert len(cut.steering) == len(cut.judging) == 80 and len(training) == 1810
    assert sorted([*training, *cut.untrained]) == list(range(2000))
    assert len({*cut.steering, *cut.judging} & {*cut.untrained}) == 160


@pytest.mark.parametrize(
    ("rows", "sites", "judging"), [(200, 4, 24), (1000, 4, 64), (2000, 4, 80), (300, 600, 48), (20_000, 200, 400)]
)
@pytest.mark.parametrize("classes", [1, 7, 60])
def test_a_site_judges_by_least_rows_if_it_can_and_a_small_fleet_by_more(rows, sites, judging, classes):
    cut = cut_of(Rows(torch.randn(rows, 2), torch.randint(classes, [rows])), sites=sites)
    assert min(judging, 48) <= len(cut.evenly) and judging <= len(cut.judging) <= judging + 0.04 * rows


def test_a_site_with_unusable_rows_still_judges_by_least_rows():
    features = torch.where(torch.rand(400, 1) < 0.09, torch.nan, torch.randn(400, 3))
    data = as_data((features, torch.randn(400)), "")
    assert usable_rows(data) < 375
    assert all(features[cut_of(data, site=site, sites=16).judging, 0].isfinite().sum() >= 48 for site in range(16))


def test_a_site_of_17_million_rows_scores_few_and_among_them_each_rare_fault():
    labels = torch.zeros(17_000_000, dtype=torch.int64)
    labels[9_000_000:9_002_000], labels[::1000] = 2, 1
    cut = cut_of(Rows(torch.zeros(1, 1).expand(len(labels), 1), labels), sites=600)
    judged = labels[cut.judging].numpy()
    assert len(cut.steering) == 48 and len(judged) < 2500 and len(cut.untrained) < 0.05 * len(labels)
    assert np.bincount(judged)[1:].min() >= 39
    assert np.allclose(np.bincount(judged, cut.weights) / len(judged), labels.bincount() / len(labels))
    assert (labels[cut.evenly] > 0).sum() < 10


def test_small_sites_withhold_their_share_by_chance():
    cuts = [cut_of(range(5), site=site, sites=1000) for site in range(500)]
    assert max(len(cut.untrained) for cut in cuts) <= 2
    assert 70 < sum(len(cut.steering) for cut in cuts) < 130 and 100 < sum(len(cut.judging) for cut in cuts) < 160
    assert not any(len(cut_of(range(1), site=site, sites=1000).untrained) for site in range(100))


LOGS = {
    "one turbine": {"turbines": 1, "lasts": 20},
    "six turbines": {},
    "fast sensors": {"is_fast": True},
    "40 turbines": {"turbines": 40},
    "200 turbines": {"turbines": 200},
    "long states": {"lasts": 100},
}


def assert_apart(data, cut, most=0.2):
    training, judging = states_of(data, trained(data, cut)), states_of(data, cut.judging)
    assert len(cut.steering) and len(cut.judging) >= 48 and len(cut.untrained) < most * len(data)
    assert len(training & judging) == 0
    return training, judging


@pytest.mark.parametrize("is_shuffled", [False, True])
@pytest.mark.parametrize("kind", LOGS)
def test_no_state_of_a_log_with_times_and_turbines_both_trains_and_judges(tmp_path, kind, is_shuffled):
    log = log_of(**LOGS[kind])
    log = lines_of(log, np.random.default_rng(0).permutation(len(log["x"]))) if is_shuffled else log
    data = as_file(log, tmp_path)
    assert_apart(data, cut_of(data, withhold="groups" if kind == "long states" else None), most=0.2)


@pytest.mark.parametrize("kind", ["one turbine", "six turbines", "fast sensors"])
def test_nor_does_one_of_an_ordered_log_in_tensors(kind):
    data = as_tensors(log_of(**LOGS[kind]))
    cut = cut_of(data)
    assert assert_apart(data, cut)[0].isdisjoint(states_of(data, cut.steering))


@pytest.mark.parametrize("kind", ["40 turbines", "long states"])
def test_nor_of_one_whose_states_span_hundreds_of_lines_if_it_is_long_enough(kind):
    data = as_tensors(log := log_of(300_000, **LOGS[kind]))
    cut = cut_of(data)
    assert set(np.delete(log["state"], cut.untrained)).isdisjoint(log["state"][cut.judging])


@pytest.mark.parametrize("kind", ["many", "gaps", "long"])
def test_no_state_of_a_short_log_in_tensors_both_trains_and_is_withheld_unless_it_is_refused(kind):
    random, turbines, lasts = np.random.default_rng(0), 40 if kind == "many" else 6, 100 if kind == "long" else 8
    times = np.arange(12_000 // turbines)[:, None] + random.integers(lasts, size=turbines)
    states = (times // lasts * turbines + np.arange(turbines)).ravel()
    states = states if kind == "many" else states[random.random(len(states)) > 0.05]
    readings = random.normal(size=(states.max() + 1, 32))[states] + random.normal(0, 0.1, (len(states), 32))
    cut = cut_of(TensorDataset(torch.tensor(readings), torch.tensor(states % 4)), checks_copies=True)
    withheld = states[np.concatenate([cut.steering, cut.judging])]
    assert cut.doubt in MISLEADING or set(np.delete(states, cut.untrained)).isdisjoint(withheld)


def test_a_subset_that_shuffles_a_log_is_cut_in_the_logs_order():
    whole = as_tensors(log_of())
    data = as_data(Subset(whole, torch.randperm(len(whole))[:10_000].tolist()), "")
    assert_apart(data, cut_of(data))


def test_a_gap_in_time_holds_for_all_turbines(tmp_path):
    log = log_of()
    log["x"][:, 0] = log["time"]
    data = as_file(log, tmp_path)
    assert_apart(data, cut_of(data))


@pytest.mark.parametrize("group", ["turbine", None])
def test_and_for_turbines_that_are_read_apart_and_joined(tmp_path_factory, group):
    log = log_of()
    log["x"][:, 0] = log["time"]
    logs = (lines_of(log, log["turbine"] == each) for each in range(6))
    data = ConcatDataset([as_file(each, tmp_path_factory.mktemp("log"), group=group) for each in logs])
    assert_apart(data, cut_of(as_data(data, "")))


def test_joined_parts_of_shuffled_windows_still_withhold_rows(tmp_path_factory):
    parts = [as_file(log_of(2000, 1), tmp_path_factory.mktemp("log"), window=24, group=None) for _ in range(4)]
    cut = cut_of(ConcatDataset([Subset(each, torch.randperm(len(each)).tolist()) for each in parts]))
    assert len(cut.judging) >= 48 and len(cut.untrained) < 0.3 * sum(map(len, parts))


@pytest.mark.parametrize("turbines", [1, 6, 40])
def test_no_window_of_a_file_shares_a_reading_with_one_of_another_use(tmp_path, turbines):
    log = log_of(24_000, turbines)
    log["time"] = np.array([(log["turbine"][:line] == each).sum() for line, each in enumerate(log["turbine"])])
    log["x"][:, 0] = np.arange(len(log["x"]))
    data = as_file(log, tmp_path, window=12)
    cut = cut_of(data)
    training, judging = assert_apart(data, cut)
    assert states_of(data, cut.steering).isdisjoint(training | judging)


@pytest.mark.parametrize("step", [1, 5])
@pytest.mark.parametrize("form", [lambda x: x, lambda x: x.mT, lambda x: x.mT.flatten(1)])
@pytest.mark.parametrize("classes", [0, 3, 65])
def test_nor_does_one_that_was_cut_by_hand(step, form, classes):
    data, _ = windows([5000 * step], step, form)
    data = TensorDataset(data.tensors[0], torch.randint(classes, [len(data)])) if classes else data
    cut = cut_of(data, sites=16)
    assert np.abs(cut.steering[:, None] - cut.judging).min() >= 30 // step
    assert min(len(cut.steering), len(cut.judging)) >= 48 and len(cut.untrained) < 0.2 * len(data)
    assert np.abs(trained(data, cut)[:, None] - [*cut.steering, *cut.judging]).min() >= 30 // step


def test_no_state_that_outlasts_a_window_both_trains_and_judges():
    data = TensorDataset(torch.tensor(log_of(turbines=1)["x"]).unfold(0, 2, 1).mT)
    assert_apart(data, cut_of(data))


@pytest.mark.parametrize("length", [1000, 1500, 2300])
def test_a_site_with_room_for_one_block_has_windows_to_steer_by_and_to_judge_by(length):
    for site in range(25):
        cut = cut_of(windows([length])[0], site=site)
        assert len(cut.steering) and len(cut.judging) and len(cut.untrained) <= 300


@pytest.mark.parametrize("lengths", [[200], [250], [330], [130, 140, 150]])
def test_every_site_with_a_short_log_of_windows_has_rows_to_judge_by(lengths):
    data, _ = windows(lengths)
    for site in range(25):
        cut = cut_of(data, site=site, sites=8)
        assert len(cut.judging) and len(cut.untrained) <= len(data) / 2
        assert np.abs(trained(data, cut)[:, None] - [*cut.steering, *cut.judging]).min() >= 30 or len(lengths) > 1


@pytest.mark.parametrize("form", [lambda data: data, lambda data: ConcatDataset([data])])
def test_a_short_series_is_withheld_whole(form):
    data, series = windows([130, 160, 190, 200, 220, 250])
    for site in range(16):
        cut = cut_of(form(data), site=site, sites=16)
        assert len(cut.steering) and len(cut.judging)
        assert len(set(series[cut.untrained])) == 1 and len(set(series[trained(data, cut)])) == 5


@pytest.mark.parametrize(("turbines", "withhold", "is_whole"), [(6, None, 0), (6, "groups", 1), (40, None, 1)])
def test_whole_groups_are_withheld_where_there_are_enough(tmp_path, turbines, withhold, is_whole):
    log = log_of(turbines=turbines)
    log["x"][:, 0] = log["turbine"]
    data = as_file(log, tmp_path)
    cut = cut_of(data, withhold=withhold)
    assert states_of(data, cut.judging).isdisjoint(states_of(data, trained(data, cut))) == is_whole


@pytest.mark.parametrize(("withhold", "training"), [(None, 12), ("groups", 11)])
def test_each_turbine_trains_if_the_model_is_told_which_it_is(tmp_path, withhold, training):
    """It could learn nothing of one that is withheld whole, in this run or any later one."""
    lines = (f"{line // 12},{line % 12},{line % 7},{line % 2}\n" for line in range(4800))
    (path := tmp_path / "log.csv").write_text("time,turbine,wind,label\n" + "".join(lines))
    columns = {"features": ["turbine", "wind"], "time": "time", "group": "turbine"}
    data = read_rows(path, **columns, cache=tmp_path / "cache")
    assert len(states_of(data, trained(data, cut_of(data, withhold=withhold)))) == training


def test_groups_that_are_not_there_are_refused():
    with pytest.raises(BadInput, match='withhold = "blocks"'):
        cut_of(as_tensors(log_of()), withhold="groups")


def test_a_group_that_alone_has_a_class_trains(tmp_path):
    log = log_of(turbines=14)
    log["label"] = log["turbine"]
    data = as_file(log, tmp_path)
    labels = np.array([int(data[row][1]) for row in cut_of(data).untrained.tolist()])
    assert np.bincount(labels).max() < 0.2 * len(data) / 14


@pytest.mark.parametrize("form", [lambda data: data, lambda data: ConcatDataset([data])])
@pytest.mark.parametrize("counts", [[2000] * 4, [60] * 100, [5000, 40, 3000, 1], [10, 8000]])
def test_each_class_of_sorted_rows_trains_and_judges(counts, form):
    labels = torch.arange(len(counts)).repeat_interleave(torch.tensor(counts))
    for site in range(3):
        cut = cut_of(form(TensorDataset(torch.randn(len(labels), 4), labels)), site=site)
        lost, judged = (np.bincount(labels[rows], minlength=len(counts)) for rows in (cut.untrained, cut.judging))
        assert (lost <= 0.3 * np.array(counts) + (np.array(counts) > 1) * 2).all()
        assert (judged >= np.array(counts) // 50).all()


@pytest.mark.parametrize("kind", ["flag", "quantity", "classes", "windows"])
def test_a_rare_fault_in_one_stretch_trains(kind):
    is_fault = torch.zeros(6000)
    is_fault[2500:2550] = 1
    labels = {
        "flag": torch.stack([torch.rand(6000).round(), is_fault], 1),
        "quantity": torch.randn(6000) + 9 * is_fault,
    }
    features = windows([6029])[0].tensors[0] if kind == "windows" else torch.randn(6000, 4)
    data = TensorDataset(features, labels.get(kind, is_fault.long()))
    for site in range(40):
        cut = cut_of(data, site=site)
        assert is_fault[cut.untrained].sum() <= 25


def test_single_rows_are_withheld_without_gaps_if_the_fleet_file_says_so():
    cut = cut_of(Rows(torch.randn(4000, 2), torch.randn(4000)), withhold="rows")
    assert len(cut.untrained) == len(cut.steering) + len(cut.judging) == 320
    assert np.median(np.diff(np.sort(cut.judging))) > 10


@pytest.mark.parametrize("kind", ["alarms", "loose", "tight"])
@pytest.mark.parametrize("classes", [4, 150])
def test_every_pattern_that_recurs_trains_and_judges(kind, classes):
    patterns = torch.randint(150, (5000,))
    noise = {"alarms": 0, "loose": 0.6, "tight": 0.1}[kind] * torch.randn(5000, 32)
    cut = cut_of(Rows((torch.rand(150, 32) < 0.2).float()[patterns] + noise, patterns % classes), checks_copies=True)
    assert len(set(np.delete(patterns.numpy(), cut.untrained))) == 150 and cut.doubt not in MISLEADING


@pytest.mark.parametrize(
    ("rows", "kind", "doubt"),
    [
        *((12_000, kind, "") for kind in ("one turbine", "six turbines", "fast sensors")),
        *((rows, kind, LINGERS) for rows, kind in [(12_000, "200 turbines"), (12_000, "long states")]),
        (3000, "40 turbines", LINGERS),
    ],
    ids=lambda each: str(each)[:14],
)
def test_a_log_in_tensors_cannot_judge_if_its_states_outlast_the_gaps(rows, kind, doubt):
    data = as_tensors(log_of(rows, **LOGS[kind]))
    assert {cut_of(data, site=site, checks_copies=True).doubt for site in range(4)} == {doubt}


@pytest.mark.parametrize("kind", ["categories", "patterns"])
def test_rows_that_were_drawn_independently_do_not_linger(kind):
    for site in range(20):
        random = np.random.default_rng(site)
        if kind == "categories":
            x = np.eye(10)[random.integers(10, size=(3000, 3))].reshape(3000, -1)
        else:
            x = random.normal(size=(150, 24))[random.integers(150, size=300)] + random.normal(0, 0.05, (300, 24))
        signal = (x := torch.tensor(x).float())[:, :5].sum(1)
        data = TensorDataset(x, (signal > signal.mean()).long())
        assert cut_of(data, site=site, sites=20, checks_copies=True).doubt != LINGERS


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="so few copies can be chance")
def test_a_log_of_300_rows_in_tensors_is_refused_wherever_it_leaks():
    for site in range(20):
        random = np.random.default_rng(site)
        states = np.cumsum(random.random(300) < 0.1)
        x = random.normal(size=(300, 24))[states] + random.normal(0, 0.1, (300, 24))
        cut = cut_of(as_tensors({"x": x, "label": states % 2}), site=site, sites=20, checks_copies=True)
        assert cut.doubt == LINGERS or np.isin(states[cut.judging], np.delete(states, cut.untrained)).mean() < 0.1


def test_a_log_whose_states_about_fill_the_gaps_is_refused_just_where_they_leak():
    data = as_tensors(log := log_of(12_000, **LOGS["40 turbines"]))
    for cut in (cut_of(data, site=site, checks_copies=True) for site in range(4)):
        leaks = np.isin(log["state"][cut.judging], np.delete(log["state"], cut.untrained))
        assert leaks.any() if cut.doubt == LINGERS else leaks.mean() < 0.03


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it can be the same file as patterns that recur")
@pytest.mark.parametrize("kind", ["six turbines", "fast sensors"])
def test_no_state_of_a_shuffled_log_in_tensors_both_trains_and_judges(kind):
    log = log_of(**LOGS[kind])
    data = as_tensors(lines_of(log, np.random.default_rng(0).permutation(len(log["x"]))))
    assert_apart(data, cut_of(data))


def test_no_gain_is_claimed_on_a_shuffled_log_in_tensors():
    log = log_of()
    data = as_tensors(lines_of(log, np.random.default_rng(0).permutation(len(log["x"]))))
    assert {cut_of(data, site=site, checks_copies=True).doubt for site in range(4)} == {RECURS}


@pytest.mark.parametrize("columns", [1, 2, 5, 8, 30])
@pytest.mark.parametrize("kind", ["skewed", "categories", "sorted classes", "turbines", "trend"])
def test_independent_rows_raise_no_doubt(kind, columns):
    readings, labels = torch.randn(6000, columns), torch.arange(6000) // 1500
    features = {
        "skewed": readings.exp(),
        "categories": torch.cat([readings, torch.randint(3, [6000, 6])], 1),
        "sorted classes": 0.1 * readings + torch.randn(4, columns)[labels],
        "turbines": torch.cat([torch.randn(30, 3).repeat_interleave(200, 0), readings], 1),
        "trend": 0.3 * readings + torch.linspace(0, 9, 6000)[:, None],
    }[kind]
    data = Rows(features, labels if kind == "sorted classes" else labels[torch.randperm(6000)])
    assert not any(cut_of(data, site=site, checks_copies=True).doubt for site in range(4))


def oversampled(kind):
    features, labels = torch.randn(2000, 8), (torch.arange(2000) >= 1500).long()
    if kind == "whole":
        return ConcatDataset([TensorDataset(features, labels)] * 4)
    if kind == "millions":
        return TensorDataset(torch.randn(1_100_000, 2).repeat(2, 1))
    more = torch.randint(1500, 2000, [4000]) if kind == "drawn" else torch.arange(1500, 2000).repeat(8)
    rows = torch.cat([torch.arange(2000), more])
    rows = rows[torch.randperm(6000)] if kind == "shuffled" else rows
    return Rows(features[rows], labels[rows])


@pytest.mark.parametrize("kind", ["rare", "drawn", "shuffled", "whole", "millions"])
def test_no_gain_is_claimed_on_rows_that_were_repeated_on_purpose(kind):
    data = oversampled(kind)
    cut, declared = cut_of(data, checks_copies=True), cut_of(data, checks_copies=True, withhold="blocks")
    assert cut.doubt == REPEATED and not declared.doubt
    assert np.array_equal(cut.untrained, declared.untrained)


@pytest.mark.parametrize(("rows", "decimals"), [(2000, 0), (200_000, 1)])
def test_rounded_readings_of_a_turbine_that_stands_still_are_no_copies(rows, decimals):
    features, is_stopped = torch.randn(rows, 4) * torch.tensor([1, 5, 300, 2]), torch.rand(rows) < 0.15
    features[is_stopped, 2:] = 0
    assert not cut_of(Rows(features.round(decimals=decimals), is_stopped.long()), checks_copies=True).doubt


@pytest.mark.parametrize(
    "row",
    [
        pytest.param(lambda number, x, y: (x, y, 1_790_000_000 + 600 * number), id="time"),
        pytest.param(lambda number, x, y: (x, y, f"{number}.csv"), id="name"),
        pytest.param(lambda number, x, y: (x, y, number % 3), id="turbine"),
        pytest.param(lambda number, x, y: {"label": y, "readings": x}, id="dict"),
        pytest.param(lambda number, x, y: (x, y, x[0].exp()), id="weight"),
        pytest.param(
            lambda number, x, y: {"ids": x[number % 4 :], "label": y, "mask": x[number % 4 :] > -9}, id="text"
        ),
    ],
)
def test_rows_are_withheld_and_each_fault_trains_where_the_contract_says_that_the_label_is_not_last(row):
    labels = torch.zeros(4000, dtype=torch.long)
    for spell in range(4):
        labels[500 + 900 * spell :][:60] = 1 + spell
    readings = torch.randn(4000, 8, generator=torch.Generator().manual_seed(0))
    data = Subset(list(map(row, range(4000), readings, labels)), range(4000))
    guarded = as_data(data, "rows", lambda rows: torch.stack([x["label" if isinstance(x, dict) else 1] for x in rows]))
    objective = Objective("classes", None, Contract(split=lambda labels: (None, labels)))
    for site in range(6):
        cut = withholding(site=site, sites=6).cut(data, partial(stated_labels, guarded, objective))
        assert min(len(cut.steering), len(cut.judging)) > 100
        assert labels[cut.untrained].bincount(minlength=5)[1:].max() <= 24


def test_rows_that_were_too_slow_to_check_for_copies_are_in_doubt(monkeypatch):
    monkeypatch.setattr("skerry.validation.copies.READING_S", -1)
    assert "too slow" in cut_of(ConcatDataset([as_tensors(log_of(2000))]), checks_copies=True).doubt
