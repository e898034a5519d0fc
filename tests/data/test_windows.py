"""Windows, filled gaps and splits by time, compared with plain loops."""

import os
import pickle
from datetime import UTC, datetime, timedelta
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet
import pytest
import torch

from skerry import read_rows
from skerry.errors import BadInput

START = datetime(2027, 1, 1, tzinfo=UTC)
TURBINES = ("A", "B", "C")
OPTIONS = {"features": ["turbine_number", "tick", "heat"], "time": "at", "group": "turbine"}


def readings(seed, ticks=300):
    """By turbine and tick: the heat or None, and the label. Some ticks are missing."""
    rng = np.random.default_rng(seed)
    return {
        (turbine, tick): (None if rng.random() < 0.05 else int(rng.integers(99)), int(rng.integers(3)))
        for tick in range(ticks)
        for turbine in range(len(TURBINES))
        if rng.random() > 0.05
    }


def write(path, items):
    lines = [
        f"{START + timedelta(minutes=10 * tick)},{TURBINES[turbine]},{turbine},{tick},{heat},{label}\n"
        for (turbine, tick), (heat, label) in items
    ]
    path.write_text("at,turbine,turbine_number,tick,heat,label\n" + "".join(lines))


def plain_windows(found, window, missing):
    if missing == "fill":
        filled = {}
        for turbine, tick in found:
            own = sorted(
                (at, heat) for (other, at), (heat, _) in found.items() if other == turbine and heat is not None
            )
            heat = next((heat for at, heat in reversed(own) if at <= tick), own[0][1])
            filled[turbine, tick] = (heat, found[turbine, tick][1])
        found = filled
    spans = [[(turbine, tick + step) for step in range(window)] for turbine, tick in found]
    whole = [span for span in spans if all(found.get(key, (None,))[0] is not None for key in span)]
    return sorted(([[*key, found[key][0]] for key in span], found[span[-1]][1]) for span in whole)


def pairs(rows):
    return sorted(zip(*(part.tolist() for part in rows.take(torch.arange(len(rows)))), strict=True))


@pytest.mark.parametrize("missing", ["drop", "fill"])
@pytest.mark.parametrize("order", ["by time", "by turbine", "newest first", "shuffled", "overlapping"])
@pytest.mark.parametrize("window", [1, 7])
def test_windows_never_span_a_gap_or_two_turbines(tmp_path, missing, order, window):
    found = readings(seed=window)
    items = list(found.items())
    items = {
        "by turbine": sorted(items),
        "newest first": items[::-1],
        "shuffled": [items[place] for place in np.random.default_rng(0).permutation(len(items))],
    }.get(order, items)
    write(tmp_path / "a.csv", items[:400])
    write(tmp_path / "b.csv", items[300 if order == "overlapping" else 400 :])
    rows, expected = (
        read_rows(tmp_path, window=window, missing=missing, **OPTIONS),
        plain_windows(found, window, missing),
    )
    assert pairs(rows) == expected
    usable = plain_windows(found, 1, missing)
    unused = len(usable) - len({tuple(reading) for readings, _ in expected for reading in readings})
    assert window == 1 or f"readings in stretches too short for a window, left out: {unused}" in rows.notes
    assert rows.label_counts().tolist() == np.bincount([label for _, label in expected]).tolist()


@pytest.mark.parametrize("at", [0.25, "2027-01-02T13:30", START + timedelta(minutes=2250)])
def test_a_split_by_time_shares_no_reading(tmp_path, at):
    found = readings(seed=0)
    write(tmp_path / "a.csv", found.items())
    earlier, later = pickle.loads(pickle.dumps(read_rows(tmp_path, window=5, missing="drop", **OPTIONS).split(at)))
    cut = min(window[0][1] for window, _ in pairs(later))
    assert cut == pytest.approx(225, abs=8 if at == 0.25 else 0)
    expected = plain_windows(found, 5, "drop")
    assert pairs(earlier) == [row for row in expected if row[0][-1][1] < cut]
    assert pairs(later) == [row for row in expected if row[0][0][1] >= cut]
    assert later.label_counts().tolist() == np.bincount([label for _, label in pairs(later)]).tolist()


def test_without_times_a_window_stays_in_its_file(tmp_path):
    (tmp_path / "a.csv").write_text("x,label\n1,0\n2,0\n3,1\n")
    (tmp_path / "b.csv").write_text("x,label\n4,0\n5,1\n")
    assert pairs(read_rows(tmp_path, window=2)) == [([[1], [2]], 0), ([[2], [3]], 1), ([[4], [5]], 1)]
    assert [pairs(half) for half in read_rows(tmp_path, group="<file>").split(0.2)][1] == [([3], 1), ([5], 1)]


def test_turbines_that_share_their_times_need_a_group(tmp_path):
    for turbine in range(2):
        write(tmp_path / f"{turbine}.csv", [((turbine, tick), (1, 0)) for tick in range(9)])
    with pytest.raises(BadInput, match='group="<file>"'):
        read_rows(tmp_path, window=3, **OPTIONS | {"group": None})
    assert len(read_rows(tmp_path, window=3, **OPTIONS | {"group": "<file>"})) == 14


def test_a_clock_that_is_put_back_mixes_no_window(tmp_path):
    ticks = [*range(20), *range(14, 40)]
    write(tmp_path / "a.csv", [((0, tick), (place, 0)) for place, tick in enumerate(ticks)])
    rows = read_rows(tmp_path, window=2, **OPTIONS)
    assert {second[2] - first[2] for (first, second), _ in pairs(rows)} == {1}
    assert "readings that share their time with another, left out: 6" in rows.notes


def test_windows_do_not_multiply_the_disk(tmp_path):
    write(tmp_path / "a.csv", [((0, tick), (1, 0)) for tick in range(2000)])
    assert read_rows(tmp_path, window=144, **OPTIONS)[0][0].shape == (144, 3)
    [copy] = Path(os.environ["XDG_CACHE_HOME"]).glob("skerry/*/*")
    assert copy.stat().st_size < 2000 * 41


def test_long_gaps_are_filled_from_their_own_turbine(tmp_path):
    heats = {(0, 0): 1, (0, 150): 2, (1, 200): 3}
    write(tmp_path / "a.csv", [((n, tick), (heats.get((n, tick)), 0)) for tick in range(300) for n in range(3)])
    rows = read_rows(tmp_path, missing="fill", **OPTIONS)
    assert [features[2] for features, _ in pairs(rows)] == [1] * 150 + [2] * 150 + [3] * 300
    assert "rows with a gap, left out: 300" in rows.notes


def test_a_time_may_be_a_duration(tmp_path):
    table = pa.table({"at": [timedelta(hours=hours) for hours in (0, 1, 2, 9)], "x": [1, 2, 3, 4]})
    pyarrow.parquet.write_table(table, tmp_path / "a.parquet")
    assert pairs(read_rows(tmp_path, None, window=3, time="at", every="1 h")) == [([[1], [2], [3]],)]
