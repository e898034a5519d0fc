"""Files that could be misread in silence: as other values, twice, in another order, or as one turbine's."""

from datetime import datetime, timedelta

import pytest
import torch

from skerry import read_rows
from skerry.errors import BadInput, shareable

WINDOWS = {"time": "time", "window": 6, "missing": "drop"}
TIMES = [datetime(2025, 1, 1) + timedelta(hours=step) for step in range(100)]
FULL = [f"{time},{step % 20},{step}" for step, time in enumerate(TIMES)]
EMPTY = [f"{time},NaN,NaN" for time in TIMES]


def read(folder, files, header="time,wind,power", **options):
    for name, lines in (files if isinstance(files, dict) else {"a.csv": files}).items():
        (folder / name).parent.mkdir(exist_ok=True)
        (folder / name).write_text("\n".join([header, *lines]) + "\n")
    return read_rows(folder, **{"label": "power", "regression": True, "features": ["wind"]} | options)


def winds(rows):
    return rows.take(torch.arange(len(rows)))[0].squeeze(-1).tolist()


@pytest.mark.parametrize(
    ("written", "options"),
    [
        ("-999,9", {"decimal": ",", "missing_values": ["-999,9"]}),
        ("-999,90", {"decimal": ",", "missing_values": ["-999,9"]}),
        ("-999,9", {"decimal": ",", "missing_values": [-999.9]}),
        ("-9.999,0", {"decimal": ",", "missing_values": ["-9.999,0"]}),
        ("9.99E+37", {"missing_values": ["9.99E+37"]}),
        ("+9999.", {"missing_values": ["+9999"]}),
        ("1", {"missing_values": {"Wind": 1}}),
    ],
)
def test_a_gap_may_be_named_as_the_file_writes_it(tmp_path, written, options):
    assert winds(read(tmp_path, ["7;1", f"{written};1", "8;1"], "wind;power", missing="drop", **options)) == [7, 8]


def test_gaps_of_a_column_that_is_not_read_are_refused(tmp_path):
    with pytest.raises(BadInput, match='missing_values has the column "wnd"'):
        read(tmp_path, FULL, missing_values={"wnd": 1})


@pytest.mark.parametrize("name", ["a.csv.bak", "a.csv~", "a.bak", "a.csv.orig", "a.csv.tmp"])
def test_a_backup_is_left_out(tmp_path, name):
    rows = read(tmp_path, {"a.csv": FULL, name: FULL[5:]})
    assert (len(rows), rows.notes) == (100, [f"backups of other files, not read: 1 ({name})"])


@pytest.mark.parametrize("name", ["a - Copy.csv", "a (1).csv", "old/a.csv", "a.csv.old"])
def test_a_copy_is_refused_unless_times_show_its_repeats(tmp_path, name):
    with pytest.raises(BadInput, match="begin with the same rows"):
        read(tmp_path, {"a.csv": FULL, name: FULL[:90]})
    assert len(read(tmp_path, {}, time="time")) == 100


@pytest.mark.parametrize("features", [["rpm", "temp"], None])
@pytest.mark.parametrize("row", ["1733.1,88.4,fault", "night,Smith,fault"])
def test_a_row_is_not_taken_for_a_header_and_does_not_leave_the_site(tmp_path, features, row):
    (tmp_path / "a.csv").write_text("rpm,temp,fault\n1500,60,ok\n")
    (tmp_path / "a.csv.1").write_text(f"1412.5,61.2,ok\n{row}\n1412.5,61.2,ok\n")
    with pytest.raises(BadInput, match=r"a\.csv\.1") as refusal:
        read_rows(tmp_path, "fault", features=features, classes=["ok", "fault"])
    assert "1733" not in str(refusal.value)
    assert not any(cell in shareable(refusal.value) for cell in ("88.4", "night", "Smith", "1412"))


@pytest.mark.parametrize("form", ["%Y%m%d%H", "%y%m%d%H%M", "%d.%m.%Y %H:%M:%S.%f", "%d.%m.%Y %H:%M:%S,%f"])
def test_times_are_read_by_the_format_that_the_refusal_names(tmp_path, form):
    lines = [f'"{time:{form}}",1,1' for time in TIMES]
    with pytest.raises(BadInput, match=f'time_format="{form}"'):
        read(tmp_path, lines, **WINDOWS)
    assert len(read(tmp_path, lines, **WINDOWS, time_format=form)) == 95


@pytest.mark.parametrize("missing", ["drop", "fill"])
@pytest.mark.parametrize(
    "lines",
    [
        [line for end in range(10, 101, 10) for line in EMPTY[: end - 10] + FULL[end - 10 : end]],
        [line for pair in zip(EMPTY, FULL, strict=True) for line in pair],
    ],
)
def test_an_empty_repeat_hides_no_reading(tmp_path, lines, missing):
    rows = read(tmp_path, lines, **WINDOWS | {"missing": missing})
    assert winds(rows) == [[(first + step) % 20 for step in range(6)] for first in range(95)]


def test_only_columns_that_are_read_must_have_names_of_their_own(tmp_path):
    assert winds(read(tmp_path, ["1,2,ok,4,ok"], "t,T,status,power,status", features=["T", "t"])) == [[2, 1]]


@pytest.mark.parametrize("options", [{"window": 3}, {"missing": "fill"}, {"window": 3, "time": "time"}])
@pytest.mark.parametrize(
    ("column", "turbine"), [("who", lambda step: "AB"[step % 2]), ("Turbine ID", lambda step: step // 50)]
)
def test_several_turbines_in_a_file_need_a_group(tmp_path, column, turbine, options):
    lines = [f"{line},{turbine(step)}" for step, line in enumerate(FULL)]
    with pytest.raises(BadInput, match=f'group="{column}"'):
        read(tmp_path, lines, f"time,wind,power,{column}", **options)
    assert len(read(tmp_path, {}, group=column, **options)) >= 96


def test_files_whose_times_interleave_need_a_group(tmp_path):
    with pytest.raises(BadInput, match='group="<file>"'):
        read(tmp_path, {"a.csv": FULL[::2], "b.csv": FULL[81::2]}, **WINDOWS)


def test_exports_that_overlap_need_none(tmp_path):
    assert len(read(tmp_path, {"a.csv": FULL[:80], "b.csv": FULL[20:]}, **WINDOWS)) == 95


def test_without_times_no_gap_is_filled_from_another_file(tmp_path):
    assert winds(read(tmp_path, {"a.csv": ["1,1"], "b.csv": [",1", "2,1"]}, "wind,power", missing="fill")) == [1, 2, 2]


@pytest.mark.parametrize("options", [{}, {"missing": "fill"}, {"group": "<folder>"}])
def test_without_times_a_split_does_not_follow_the_names_of_files(tmp_path, options):
    files = {"jan.csv": [f"{step},1" for step in range(10)], "feb.csv": [f"{step},1" for step in range(10, 15)]}
    with pytest.raises(BadInput, match=r'cannot know which file is the latest.*group="<file>"'):
        read(tmp_path, files, "wind,power", **options).split(0.2)
    rows = read(tmp_path, {}, **options | {"group": "<file>"})
    assert sorted(winds(rows.split(0.2)[1])) == [8, 9, 14]
    with pytest.raises(BadInput, match="needs a column of times"):
        rows.split("2025-01-02")
