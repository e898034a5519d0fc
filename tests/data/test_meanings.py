"""Times, names of turbines and integers keep their meaning, or the read is refused."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet
import pytest
import torch

from skerry import read_rows
from skerry.errors import BadInput
from skerry.fleet.config import parse_start

CODES = [2**62 + 1, 2**53 + 1, 7]


def read(folder, files, header="time;n;y", **options):
    for name, lines in files.items():
        (folder / name).write_text("\n".join([header, *lines]) + "\n")
    return read_rows(folder, **{"label": "y", "regression": True, "features": ["n"]} | options)


def numbers(rows):
    return rows.take(torch.arange(len(rows)))[0].flatten().tolist()


@pytest.mark.parametrize("time", ["02.03.26", "31.02.2026"])
def test_a_time_must_fit_its_format_exactly(tmp_path, time):
    with pytest.raises(BadInput, match=r"data row 2.*does not fit time_format"):
        read(tmp_path, {"a.csv": ["01.03.2026;1;1", f"{time};2;2"]}, time="time", time_format="%d.%m.%Y")


def test_a_format_may_use_shorthands_and_zones(tmp_path):
    lines = ["2026-03-01 01:00:00 +0000;2;0", "2026-03-01 02:00:00 +0200;1;0"]
    assert numbers(read(tmp_path, {"a.csv": lines}, time="time", time_format="%F %T %z")) == [1, 2]


def test_hours_are_numbers_like_any_other(tmp_path):
    files = {"a.csv": ["999;1;0", "1.001;2;0"]}
    assert numbers(read(tmp_path, files, time="time", decimal=",")) == [1, 2]
    with pytest.raises(BadInput, match="may group thousands"):
        read(tmp_path, files, time="time")


def test_dates_and_a_spreadsheets_day_numbers_do_not_mix(tmp_path):
    with pytest.raises(BadInput, match=r"b\.csv.*another kind than earlier times"):
        read(tmp_path, {"a.csv": ["2026-03-01;1;0"], "b.csv": ["46083;2;0"]}, time="time")


def test_numpy_times_may_be_in_minutes(tmp_path):
    np.savez(tmp_path / "a.npz", time=np.array(["2026-03-01T00:10", "2026-03-01T00:00"], "M8"), n=[2, 1], y=[0, 0])
    assert numbers(read(tmp_path, {}, time="time")) == [1, 2]


@pytest.mark.parametrize(
    ("one", "other", "count"), [("WTG1", "wtg1", 1), ("1", "1.0", 1), ("01", "1", 1), ("1.1", "1.10", 2)]
)
def test_a_turbines_name_may_be_spelt_in_several_ways(tmp_path, one, other, count):
    files = {"a.csv": [f"1;1;0;{one}"], "b.csv": [f"1;1;0;{other}"]}
    assert len(read(tmp_path, files, "time;n;y;who", time="time", group="who")) == count


@pytest.mark.parametrize("gap", ["NaN", "NULL", "-9999"])
def test_a_gap_is_no_turbine(tmp_path, gap):
    with pytest.raises(BadInput, match='column "who": the cell is empty'):
        read(tmp_path, {"a.csv": ["1;0;A", f"1;0;{gap}"]}, "n;y;who", group="who", missing_values=[-9999])


@pytest.mark.parametrize("form", ["csv", "parquet"])
def test_large_integers_are_exact_or_refused(tmp_path, form):
    files = {"a.csv": [f"0;{code};0" for code in CODES]} if form == "csv" else {}
    if form == "parquet":
        pyarrow.parquet.write_table(pa.table({"n": CODES, "y": [0] * 3}), tmp_path / "a.parquet")
    assert numbers(read(tmp_path, files, dtype="int64")) == CODES
    with pytest.raises(BadInput, match="too large to stay exact"):
        read(tmp_path, files, dtype="int64", missing="drop")


def test_a_point_is_no_colon(tmp_path):
    with pytest.raises(ValueError, match="is not a time"):
        parse_start("2030-01-10 06.30 UTC")
    with pytest.raises(BadInput, match="give a share"):
        read(tmp_path, {"a.csv": ["2026-03-01;1;0", "2026-03-03;2;0"]}, time="time").split("2026-03-02 06.30")
