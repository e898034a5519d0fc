"""A file as a common program saves it gives the clean file's rows, or a refusal whose remedy works."""

import zipfile
from contextlib import nullcontext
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


@pytest.mark.parametrize("name", [lambda n: 3 * n, lambda n: n % 25, "T{}".format, stamp])
def test_row_names_beside_an_empty_last_column_shift_no_column(tmp_path, name):
    files = {"a.csv": [f"{name(n)};1;5;7;" for n in range(50)]}
    with pytest.raises(BadInput, match="more cells than there are headings"):
        read(tmp_path, files, "unread;n;y;remark")
    assert numbers(read(tmp_path, files, ";unread;n;y;remark")) == [5] * 50
    assert numbers(read(tmp_path, files, "unread;n;y;remark;")) == [1] * 50
    assert numbers(read(tmp_path, files, "title", names=["unread", "n", "y", "remark"], skip_lines=1)) == [1] * 50


@pytest.mark.parametrize(
    ("header", "line"),
    [("n;x;y", "{0};5;7;"), ("n;y;state", "{0};7;run;"), ("time;n;y;x", "{1};{0};7;5;"), ("x;n;y;z", "{0}.5;{0};7;5;")],
)
def test_rows_that_can_only_end_in_a_delimiter_are_read(tmp_path, header, line):
    files = {"a.csv": [line.format(n, stamp(n)) for n in range(1, 50)]}
    assert numbers(read(tmp_path, files, header, missing="drop")) == list(range(1, 50))


@pytest.mark.parametrize(("form", "hours", "lacking"), [("%H:%M", 1, "date"), ("%d.%m. %H:%M", 170, "year")])
@pytest.mark.parametrize("a_file", [24, 48])
def test_a_time_of_day_does_not_mix_up_the_days(tmp_path, form, hours, lacking, a_file):
    lines = [f"{stamp(hours * n, form)};{n};0" for n in range(48)]
    for part in lines[:24], lines[23::-1]:
        assert numbers(read(tmp_path, {"0.csv": part}, time="time", time_format=form)) == list(range(24))
    files = {f"{at}.csv": lines[at : at + a_file] for at in range(0, 48, a_file)}
    with pytest.raises(BadInput, match=f"has the {lacking} too"):
        read(tmp_path, files, time="time", time_format=form)


def test_the_year_24_is_no_end_of_a_day(tmp_path):
    lines = [f"{stamp(n - 2 * 8760, '%d %m %y:%H:%M')};{n};0" for n in range(50)]
    assert numbers(read(tmp_path, {"a.csv": lines}, time="time", time_format="%d %m %y:%H:%M")) == list(range(50))


def test_an_afternoon_counts_whichever_code_the_hour_has(tmp_path):
    lines = [f"{stamp(n, '%F %I:%M %p')};{n};0" for n in range(50)]
    assert numbers(read(tmp_path, {"a.csv": lines}, time="time", time_format="%F %H:%M %p")) == list(range(50))


@pytest.mark.parametrize("form", ["%d%m%Y", "%m%d%Y", "%d%m%y", "%d%m%Y%H%M"])
def test_dates_in_digits_that_end_in_their_year_are_not_sorted_as_numbers(tmp_path, form):
    files = {f"{n}.csv": [f"{stamp(400 * n, form)};{n};0"] for n in range(30)}
    with pytest.raises(BadInput, match=f'time_format="{form}"'):
        read(tmp_path, files, time="time")
    assert numbers(read(tmp_path, files, time="time", time_format=form)) == list(range(30))


@pytest.mark.parametrize("form", ["%Y%m%d", "%y%m%d", "%y%m%d%H%M", "%s"])
def test_numbers_that_sort_as_their_dates_need_no_format(tmp_path, form):
    lines = [f"{stamp(400 * n, form)};{n};0" for n in range(60)]
    assert numbers(read(tmp_path, {"a.csv": lines}, time="time")) == list(range(60))


@pytest.mark.parametrize("pattern", ["", "**/*.csv"])
def test_what_spark_has_not_committed_is_not_read(tmp_path, pattern):
    (tmp_path / "_temporary/0").mkdir(parents=True)
    for name, number in ("part-0.csv", 1), ("_temporary/0/part-0.csv", 2):
        (tmp_path / name).write_text(f"n,y\n{number},0\n")
    rows = read(tmp_path / pattern, {})
    assert numbers(rows) == [1] and "_temporary" in str(rows.notes)


@pytest.mark.parametrize("message", ["hot, stop", "Gear,oil,low", "hot, 95"])
def test_rows_with_a_comma_in_their_message_are_not_dropped(tmp_path, message):
    lines = [f"{stamp(n)},{n},0,{message if n % 20 == 7 else 'ok'}" for n in range(100)]
    with pytest.raises(BadInput, match=r"line 9.*in quotes"):
        read(tmp_path, {"a.csv": lines}, "time,n,y,message", missing="drop")


def test_a_line_that_ran_into_the_next_is_dropped(tmp_path):
    lines = [f"{stamp(n)},WTG1,{n},0,ok" for n in range(30)]
    lines[7:9] = [lines[7][:-4] + lines[8]]
    assert len(read(tmp_path, {"a.csv": lines}, "time,turbine,n,y,message", missing="drop")) == 28


def test_thousands_in_one_file_and_fractions_in_another_are_one_locale(tmp_path):
    files = {"a.csv": [f"0;1.2{n}0;0" for n in range(10)], "b.csv": [f"0;56{n},5;0" for n in range(10)]}
    assert numbers(read(tmp_path, files, decimal=","))[::10] == [1200, 560.5]


def test_missing_values_may_go_by_the_fleets_name(tmp_path):
    files, options = {"a.csv": ["0;1;0", "2;0;0"]}, {"header": "a;b;y", "missing": "drop"}
    for name in "wind", "a":
        assert numbers(read(tmp_path, files, features={"wind": "a"}, missing_values={name: 0}, **options)) == [2]


@pytest.mark.parametrize("argument", ["missing_values", "categories"])
def test_a_name_that_stands_for_two_columns_is_refused(tmp_path, argument):
    files, options = {"a.csv": ["0;1;0", "1;0;0"]}, {"header": "a;b;y", "features": {"a": "b", "b": "a"}}
    with pytest.raises(BadInput, match="this site's for another"):
        read(tmp_path, files, missing="drop", **options, **{argument: {"a": [0, 1]}})


@pytest.mark.parametrize("first", ["", "T1;"])
def test_a_row_whose_unread_date_is_blank_is_read(tmp_path, first):
    lines = [f"{first}{stamp(n) * (n % 25 != 20)};{n % 7};0" for n in range(300)]
    assert len(read(tmp_path, {"a.csv": lines}, "turbine;" * bool(first) + "synced;n;y")) == 300


def test_equal_events_of_one_date_are_not_dropped_on_trust(tmp_path):
    lines = [f"{stamp(24 * day, '%F')};{n};0" for day, n in [*enumerate(range(20)), (3, 3), (5, 99)]]
    with pytest.raises(BadInput, match='duplicates="keep"'):
        read(tmp_path, {"a.csv": lines}, time="time", group="<file>")
    assert len(read(tmp_path, {}, time="time", group="<file>", duplicates="keep")) == 22


@pytest.mark.parametrize("end", [",", ",5", f"{stamp(8)},WTG1,run,8,0"])
def test_a_damaged_line_beside_two_columns_of_words_is_dropped(tmp_path, end):
    lines = [f"{stamp(n)},WTG1,run,{n},0{end * (n == 7)}" for n in range(30)]
    assert len(read(tmp_path, {"a.csv": lines}, "time,turbine,state,n,y", missing="drop")) == 29


def test_the_column_that_is_named_as_the_time_holds_no_row_names(tmp_path):
    files = {"a.csv": [f"{stamp(n)};7;{n};" for n in range(30)]}
    assert numbers(read(tmp_path, files, "Period;y;n", time="Period", missing="drop")) == list(range(30))


@pytest.mark.parametrize(("name", "first", "count"), [("%b", 0, 12), ("%Y-%m", 6, 12), ("%b", 11, 3)])
def test_months_without_a_year_are_read_unless_they_cross_new_year(tmp_path, name, first, count):
    days = [datetime(2025 + month // 12, month % 12 + 1, 1) for month in range(first, first + count)]
    files = {f"{day:{name}}.csv": [f"{day:%d.%m.};{n};0"] for n, day in enumerate(days)}
    with pytest.raises(BadInput, match="has the year too") if first else nullcontext():
        assert numbers(read(tmp_path, files, time="time", time_format="%d.%m.")) == list(range(12))


@pytest.mark.parametrize("healthy", ["", "None"])
def test_a_class_that_was_saved_as_null_is_not_dropped(tmp_path, healthy):
    def rows(labels, **options):
        pyarrow.parquet.write_table(pa.table({"n": [1, 2, 3], "y": labels}), tmp_path / "a.parquet")
        return numbers(read(tmp_path, {}, regression=False, classes=[healthy, "gear"], missing="drop", **options))

    with pytest.raises(BadInput, match='"y" has nulls'):
        rows([None, "gear", None])
    assert rows([None, "gear", None], missing_values={"y": "null"}) == [2]
    assert rows([healthy, "gear", None]) == [1, 2]


def test_a_partitions_folder_gives_its_column(tmp_path):
    days = [1, 1, 2, 2]
    table = pa.table({"turbine": ["T 1"] * 4 + ["T/2"] * 4, "day": days * 2, "t": [0, 1, 2, 3] * 2, "n": range(8)})
    pyarrow.parquet.write_to_dataset(table, tmp_path, ["turbine", "day"])
    rows = read(tmp_path, {}, label="day", time="t", group="turbine", window=4)
    assert sorted(numbers(rows)) == list(range(8)) and len(rows) == 2


def test_times_may_name_their_zone(tmp_path):
    times = ["01:30 CEST", "02:00 CEST", "02:30 CEST", "02:00 CET", "02:30 CET", "02:00 UTC"]
    files = {"a.csv": [f"2026-10-25 {time};{n};0" for n, time in enumerate(times)]}
    with pytest.raises(BadInput, match='time_format="%Y-%m-%d %H:%M %Z"'):
        read(tmp_path, files, time="time")
    assert numbers(read(tmp_path, files, time="time", time_format="%Y-%m-%d %H:%M %Z", window=6)) == list(range(6))


def test_a_file_that_spaces_divide_is_told_what_to_pass(tmp_path):
    files = {"a.txt": ["1 5", "2 6"]}
    with pytest.raises(BadInput, match=r"divided by spaces.*skip_lines=1"):
        read(tmp_path, files, "n y")
    assert numbers(read(tmp_path, files, "n y", names=["n", "y"], skip_lines=1)) == [1, 2]


def test_a_file_without_a_suffix_may_be_parquet_or_text(tmp_path):
    pyarrow.parquet.write_table(pa.table({"n": [1], "y": [0]}), tmp_path / "a")
    assert numbers(read(tmp_path, {"b": ["0;2;0"]}, "PAR1;n;y")) == [1, 2]


def test_a_null_partition_is_no_class(tmp_path):
    pyarrow.parquet.write_to_dataset(pa.table({"n": [1, 2, 3], "y": ["", "gear", None]}), tmp_path, ["y"])
    assert numbers(read(tmp_path, {}, regression=False, classes=["", "gear"], missing="drop")) == [1, 2]
