"""A file as a common program saves it gives the clean file's rows, or a refusal whose remedy works."""

import zipfile
from contextlib import suppress
from datetime import datetime, timedelta
from decimal import Decimal

import numpy as np
import pyarrow as pa
import pyarrow.parquet
import pytest

from skerry.data.agreement import Meaning
from skerry.errors import BadInput
from tests.data.test_meanings import numbers, read


def stamp(n, form="%Y-%m-%d %H:%M"):
    return (datetime(2026, 3, 1) + timedelta(hours=n)).strftime(form)


@pytest.mark.parametrize(("name", "remark"), [("T{}", "service"), ("{}", "")])
def test_row_names_without_a_heading_shift_no_column(tmp_path, name, remark):
    files = {"a.csv": [f"{name.format(n)};{n + 100};7;{remark * (n == 150)}" for n in range(200)]}
    with pytest.raises(BadInput, match="more cells than there are headings"):
        read(tmp_path, files, "n;y;remark")
    rows = read(tmp_path, files, "n;y;remark", names=["row", "n", "y", "remark"], skip_lines=1)
    assert numbers(rows) == numbers(read(tmp_path, files, ";n;y;remark")) == list(range(100, 300))


@pytest.mark.parametrize(
    "column",
    [pa.array([Decimal("-999.9"), 5], pa.decimal128(*size)) for size in [(10, 4), (38, 9)]]
    + [np.float32([-999.9, 5]).astype(float)],
)
def test_a_gaps_code_is_found_in_any_type(tmp_path, column):
    pyarrow.parquet.write_table(pa.table({"n": column, "y": [0, 0]}), tmp_path / "a.parquet")
    assert numbers(read(tmp_path, {}, missing="drop", missing_values=[-999.9])) == [5]


@pytest.mark.parametrize("captions", [[""], ["", ""], ["Min", "Max", "Avg"]])
@pytest.mark.parametrize("first", ["", "T1;"])
def test_summaries_without_a_time_are_left_out_wherever_the_time_stands(tmp_path, captions, first):
    block = [f"{first}{stamp(n)};1;0" for n in range(100)] + [f"{first}{caption};100;0" for caption in captions]
    rows = read(tmp_path, {"a.csv": 3 * block}, "turbine;" * bool(first) + "time;n;y")
    assert numbers(rows) == [1] * 300 and "such as totals" in str(rows.notes)


def test_a_date_beside_the_readings_leaves_no_row_out(tmp_path):
    lines = [f"{n};0;{stamp(n) if n % 30 != 29 else 'never'}" for n in range(100)]
    assert len(read(tmp_path, {"a.csv": lines}, "n;y;serviced")) == 100


def test_whole_codes_may_have_a_fraction(tmp_path):
    lines = ["0;1;101.0", "0;2;", "0;3;0.0", "0;4;-9.0"]
    rows = read(tmp_path, {"a.csv": lines}, regression=False, classes=[0, 101], missing="drop", missing_values=[-9])
    assert [int(label) for _, label in map(rows.__getitem__, range(len(rows)))] == [1, 0]


def test_an_archive_of_an_empty_file_is_noted(tmp_path):
    with zipfile.ZipFile(tmp_path / "b.zip", "w") as archive:
        archive.writestr("b.csv", "")
    assert "empty files" in str(read(tmp_path, {"a.csv": ["0;1;0"]}).notes)


def test_an_unnamed_index_can_be_the_time(tmp_path):
    table = pa.table({"n": [2, 1], "y": [0, 0], "__index_level_0__": [datetime(2026, 3, 2), datetime(2026, 3, 1)]})
    pyarrow.parquet.write_table(table, tmp_path / "a.parquet")
    assert numbers(read(tmp_path, {}, time="__index_level_0__")) == [1, 2]


@pytest.mark.parametrize(
    ("form", "midnight"),
    [(None, "2026-03-01 24:00"), ("%d.%m.%Y %H:%M", "01.03.2026 24:00"), ("%d.%m.%Y %H:%M", "02.03.2026")],
)
def test_midnight_as_exports_write_it(tmp_path, form, midnight):
    lines = [f"{midnight if n == 24 else stamp(n, *filter(None, [form]))};{n};0" for n in range(22, 27)]
    assert numbers(read(tmp_path, {"a.csv": lines}, time="time", time_format=form, window=5)) == list(range(22, 27))


@pytest.mark.parametrize("decimal", ".,")
def test_files_of_two_locales_are_refused_whatever_mark_is_given(tmp_path, decimal):
    files = {name: [f"0;{10 + n}{mark}577;0" for n in range(20)] for name, mark in (("a.csv", "."), ("b.csv", ","))}
    with pytest.raises(BadInput, match="one decimal mark"):
        read(tmp_path, files, decimal=decimal)


def test_categories_may_go_by_the_fleets_name(tmp_path):
    rows = read(tmp_path, {"a.csv": ["0;7;0", "0;3;0"]}, features={"state": "n"}, categories={"state": [3, 7]})
    assert numbers(rows) == [0, 1, 1, 0]


def test_two_columns_are_no_time(tmp_path):
    with pytest.raises(BadInput, match="one column"):
        read(tmp_path, {"a.csv": ["0;1;0"]}, time=["date", "time"])


@pytest.mark.parametrize(
    ("classes", "differs"), [("ok bearing gear", True), ("ok gear", True), ("OK Getriebe Lager", False)]
)
def test_classes_are_compared_under_another_label_too(classes, differs):
    fleets = Meaning({"feature": ["wind"], "class of fault": ["ok", "gear", "bearing"]})
    assert bool(Meaning({"feature": ["wind"], "class of state": classes.split()}).difference(fleets)) == differs


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the rows look as if they ended in a delimiter")
def test_row_names_beside_an_empty_last_column_shift_no_column(tmp_path):
    with suppress(BadInput):
        assert numbers(read(tmp_path, {"a.csv": [f"{3 * n};5;7;" for n in range(50)]}, "n;y;remark")) == [5] * 50


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a time of day is taken for the whole time")
def test_a_time_of_day_does_not_mix_up_the_days(tmp_path):
    lines = [f"{stamp(n, '%H:%M')};{n};0" for n in range(48)]
    with suppress(BadInput):
        assert numbers(read(tmp_path, {"a.csv": lines}, time="time", time_format="%H:%M")) == list(range(48))


@pytest.mark.parametrize("first", ["", "T1;"])
def test_a_row_whose_unread_date_is_blank_is_read(tmp_path, first):
    lines = [f"{first}{stamp(n) * (n % 25 != 20)};{n % 7};0" for n in range(300)]
    assert len(read(tmp_path, {"a.csv": lines}, "turbine;" * bool(first) + "synced;n;y")) == 300
