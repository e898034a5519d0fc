"""Every line of a text file is a row, the header, or counted in a note."""

import pytest
import torch

from skerry import read_rows
from skerry.errors import BadInput

HEADER = "time,wind,power\n"


def lines(numbers):
    return "".join(f"2026-03-01 {number // 60:02}:{number % 60:02},{number},1234.5\n" for number in numbers)


def read(folder, text, **options):
    (folder / "a.csv").write_bytes(text if isinstance(text, bytes) else text.encode())
    return read_rows(folder, **{"label": "power", "regression": True, "features": ["wind"]} | options)


def winds(rows):
    return rows.take(torch.arange(len(rows)))[0].squeeze(-1).tolist()


@pytest.mark.parametrize("top", ["", "time,wind_avg,power\n"])
def test_rows_above_a_header_are_refused(tmp_path, top):
    with pytest.raises(BadInput, match=r"a\.csv, line \d: this could be a row, but stands above the header"):
        read(tmp_path, top + lines(range(9)) + HEADER + lines(range(9, 12)))


@pytest.mark.parametrize("title", ["Signals,Power,Wind", "Height,80,80"])
def test_a_title_is_neither_the_header_nor_a_row(tmp_path, title):
    rows = read(tmp_path, f"{title}\n{HEADER}{lines(range(3))}")
    assert (winds(rows), rows.notes) == ([0, 1, 2], ["lines above a header, left out: 1 (a.csv)"])


def test_a_quote_that_is_left_open_among_the_units_hides_no_row(tmp_path):
    with pytest.raises(BadInput, match="line 2: a quote is left open"):
        read(tmp_path, HEADER + ',"Hg,kW\n' + lines(range(99)))


def test_a_first_row_of_words_is_no_row_of_units(tmp_path):
    with pytest.raises(BadInput, match='data row 1, column "wind"'):
        read(tmp_path, HEADER + "2026-02-28 23:59,Bad,Bad\n" + lines(range(3)))


def test_a_header_counts_for_more_than_names(tmp_path):
    names = ["time", "power", "wind"]
    assert winds(read(tmp_path, HEADER + lines(range(3)), names=names)) == [0, 1, 2]
    with pytest.raises(BadInput, match="another order than names="):
        read(tmp_path, "time,wind,kw\n" + lines(range(3)), names=names)


def test_a_file_without_a_header_is_not_cut_at_its_decimal_commas(tmp_path):
    assert winds(read(tmp_path, "7,5;2;1012,3\n", names=["wind", "state", "power"], decimal=",")) == [7.5]


@pytest.mark.parametrize("count", [3, 75, 76, 77, 300])
@pytest.mark.parametrize("options", [{}, {"time": "time"}])
@pytest.mark.parametrize(
    ("line", "note"),
    [
        ("Total,9999,9999", "such as totals, left out: 1"),
        (",9999,9999", "such as totals, left out: 1"),
        ("# 2026-03-02 00:00,9999,9999", "begin with #, left out: 1"),
        (",,", "rows of empty cells, left out: 1"),
    ],
)
def test_a_line_that_is_no_reading_is_counted(tmp_path, line, note, count, options):
    rows = read(tmp_path, f"{HEADER}{lines(range(count))}{line}\n", **options)
    assert winds(rows) == list(range(count))
    assert [note in each for each in rows.notes] == [True]


def test_a_turbine_may_be_called_by_a_hash_or_a_word(tmp_path):
    for names in (["#1", "#2"], ["WTG1", "Spare"]):
        text = "turbine,wind,power\n" + "".join(f"{names[number % 2]},{number},1\n" for number in range(8))
        assert len(read(tmp_path, text)) == 8


@pytest.mark.parametrize(("end", "count"), [("12", 9), ("1234.", 9), ("1234.5", 10)])
def test_a_last_cell_that_may_be_cut_is_left_out(tmp_path, end, count):
    assert len(read(tmp_path, f"{HEADER}{lines(range(9))}2026-03-02 00:00,9,{end}")) == count


@pytest.mark.parametrize("end", [b"St", "Stö".encode()[:-1]])
def test_a_last_word_that_is_cut_stops_no_read(tmp_path, end):
    rows = read(tmp_path, "wind,power\n1,Störung\n2,".encode() + end, regression=False, classes=["ok", "Störung"])
    assert winds(rows) == [1]


@pytest.mark.parametrize("bad", ["A,9", ",,", ",9,9", "# A,9,9", "turbine,wind,power"])
def test_without_times_no_window_spans_a_line_that_was_left_out(tmp_path, bad):
    text = "".join(f"{bad}\n" if number % 20 == 10 else f"A,{number},1\n" for number in range(600))
    rows = read(tmp_path, "turbine,wind,power\n" + text, window=3, missing="drop", group="turbine")
    assert winds(rows) == [[n, n + 1, n + 2] for n in range(598) if not 8 <= n % 20 <= 10]


@pytest.mark.parametrize("second", ["time,power,wind", "Zeit,Leistung,Wind", "# time,power,wind"])
def test_a_second_header_with_other_columns_is_refused(tmp_path, second):
    with pytest.raises(BadInput, match=r"a\.csv, (line 11|data row 10)"):
        read(tmp_path, f"{HEADER}{lines(range(9))}{second}\n{lines(range(9, 12))}", missing="drop")


def test_a_header_with_units_may_not_contradict_names(tmp_path):
    with pytest.raises(BadInput, match="another order than names="):
        read(tmp_path, "Power (kW),Wind (m/s)\n1,2\n", names=["wind", "power"])


def test_rows_of_another_width_above_a_header_are_refused(tmp_path):
    with pytest.raises(BadInput, match="line 1: this could be a row"):
        read(tmp_path, lines(range(3)).replace(",1234.5", "") + HEADER + lines(range(3, 6)))


def test_a_line_within_a_quoted_cell_is_no_comment(tmp_path):
    rows = read(tmp_path, 'remark,wind,power\n"one\n# two",1,1\n"",2,2\n')
    assert (winds(rows), rows.notes) == ([1, 2], [])


def test_a_total_is_known_by_times_in_any_column(tmp_path):
    text = "farm," + HEADER + lines(range(3)).replace("2026", "North,2026") + "Total,,99,99\n"
    assert winds(read(tmp_path, text)) == [0, 1, 2]


def test_a_few_rows_may_begin_with_a_hash(tmp_path):
    text = "".join(f"{f'#{number}' * (number % 5 == 1)},{number},1\n" for number in range(50))
    assert winds(read(tmp_path, "ticket,wind,power\n" + text)) == list(range(50))


def test_rows_whose_unread_times_change_their_form_are_no_totals(tmp_path):
    later = "".join(f"Mar 1 2026,{number},1\n" for number in range(200, 230))
    assert winds(read(tmp_path, HEADER + lines(range(200)) + later)) == list(range(230))


def test_a_title_that_a_spreadsheet_has_padded_is_no_row(tmp_path):
    assert winds(read(tmp_path, "Rated power,3600,\nturbine,wind,power\nA,7,1\n")) == [7]


def test_a_header_in_other_words_does_not_swap_the_columns_of_names(tmp_path):
    with pytest.raises(BadInput):
        read(tmp_path, "Leistung,Windgeschwindigkeit\n1012,7\n", names=["wind", "power"])


def test_numbered_subtotals_are_no_readings(tmp_path):
    text = "".join(f"{lines(range(20 * day, 20 * day + 20))}Total day {day},999,999\n" for day in range(30))
    assert winds(read(tmp_path, HEADER + text)) == list(range(600))


def test_a_header_must_confirm_the_place_of_each_name_that_is_read(tmp_path):
    names = ["time", "wind", "power"]
    with pytest.raises(BadInput, match="another order than names="):
        read(tmp_path, "time,Leistung,Geschwindigkeit\n" + lines(range(3)), names=names)
    for top in ("Zeit,Wind (m/s),Power (kW)\n,m/s,kW", "time,wind,kW", "# Zeit,Geschwindigkeit,Leistung"):
        assert winds(read(tmp_path, f"{top}\n{lines(range(3))}", names=names)) == [0, 1, 2]


@pytest.mark.parametrize("totals", [2, 12, 300])
@pytest.mark.parametrize(
    ("header", "row", "total"),
    [
        ("time", "2026-03-01 00:00", "Total"),
        ("time", "2026-03-01 00:00", "Total WTG 7"),
        ("farm,time", "North,2026-03-01 00:00", "Subtotal,"),
        ("number", "17", "Sum"),
        ("turbine", "WTG1", "Grand total"),
    ],
)
def test_any_number_of_totals_are_left_out_and_counted(tmp_path, header, row, total, totals):
    part = f"{row},1,1\n" * 100 + f"{total},99,99\n" * totals
    rows = read(tmp_path, f"{header},wind,power\n{part}{part}")
    assert winds(rows) == [1] * 200
    assert rows.notes == [f"lines that are unlike the rows, such as totals, left out: {2 * totals} (a.csv)"]


@pytest.mark.parametrize("caption", ["Moyenne", "Average WTG 7", ""])
def test_many_lines_without_a_time_are_refused_unless_they_are_called_totals(tmp_path, caption):
    text = HEADER + lines(range(200)) + f"{caption},999,999\n" * 12
    with pytest.raises(BadInput, match=r'a\.csv: over 10 lines in a row lack the time.*missing="drop"'):
        read(tmp_path, text)
    assert winds(read(tmp_path, text, time="time", missing="drop", missing_values=[caption])) == list(range(200))


@pytest.mark.parametrize("time", ["Mar 1 2026", "Sun 01.03.2026", '"Sunday, March 1, 2026"'])
def test_a_few_rows_whose_unread_times_begin_with_a_word_are_no_totals(tmp_path, time):
    assert winds(read(tmp_path, f"{HEADER}{lines(range(30))}{time},30,1\n")) == list(range(31))


@pytest.mark.parametrize(
    ("header", "row", "missing"),
    [
        ("turbine,wind,power,heat", "A,,1,7", "drop"),
        ("wind,power,heat", "7,1,", None),
        ("turbine,power,wind,heat", "A,1,7,", "fill"),
    ],
)
def test_a_row_with_an_empty_cell_above_the_header_is_refused(tmp_path, header, row, missing):
    text = f"{row}\n{header}\n{','.join('1' * len(row.split(',')))}\n"
    with pytest.raises(BadInput, match="line 1: this could be a row"):
        read(tmp_path, text, features=["wind", "heat"], missing=missing)


@pytest.mark.parametrize("name", ["SUM03", "SUM-01", "Total_2", "Summit 4"])
def test_a_turbines_name_may_begin_like_a_total(tmp_path, name):
    rows = read(tmp_path, "turbine,wind,power\n" + f"BRA01,1,1\n{name},1,1\n" * 50)
    assert (len(rows), rows.notes) == (100, [])


@pytest.mark.parametrize("name", ["Total Lindsey 2", "BRA01 Total"])
def test_a_total_that_lacks_nothing_of_a_row_is_refused(tmp_path, name):
    text = "turbine,wind,power\n" + f"BRA01,1,1\n{name},2,1\n" * 50
    with pytest.raises(BadInput, match=r'a\.csv: column 1 .* may be totals or readings.*group="\.\.\."'):
        read(tmp_path, text)
    assert len(read(tmp_path, text, group="turbine")) == 100
    assert winds(read(tmp_path, text, group="turbine", missing="drop", missing_values=[name])) == [1] * 50


@pytest.mark.parametrize(
    ("header", "row", "total", "options"),
    [
        ("turbine,time", "T01,2026-03-01 00:00", "T01 Total,", {}),
        ("turbine,time", "T01,2026-03-01 00:00", "T01 Total,", {"group": "turbine"}),
        ("turbine,time", "T01,2026-03-01 00:00", "T01,Average", {}),
        ("turbine,time", "Total Lindsey 2,2026-03-01 00:00", "Total Lindsey 2 Average,", {}),
        ("turbine,serviced", "T01,2026-03-01,1,1\nT01,2026-03-01,1,1\nT02,never", "T02 Total,", {}),
        ("day", "2026-03-01", "2026-03-01 Total", {}),
    ],
)
def test_a_spreadsheets_subtotals_are_left_out_and_counted(tmp_path, header, row, total, options):
    part = f"{row},1,1\n" * 30
    rows = read(tmp_path, f"{header},wind,power\n" + f"{part}{total},99,99\n" * 20, **options)
    assert winds(rows) == [1] * 20 * part.count("\n")
    assert rows.notes == ["lines that are unlike the rows, such as totals, left out: 20 (a.csv)"]


@pytest.mark.parametrize("name", ["WTG01 10 min average", "2026-03-{:02} daily average"])
def test_rows_whose_names_end_in_average_are_read(tmp_path, name):
    (tmp_path / "a.csv").write_text("name,n\n" + "".join(f"{name.format(day)},{day}\n" for day in range(1, 29)))
    assert len(read_rows(tmp_path, None, features=["n"])) == 28


def test_averages_are_left_out_only_where_they_stand_among_other_rows(tmp_path):
    days = "".join(f"2026-03-{day:02} daily mean,{day},1\n" for day in range(1, 29))
    assert winds(read(tmp_path, f"{HEADER}{days}Average,99,99\n")) == list(range(1, 29))
    assert winds(read(tmp_path, f"{HEADER}2026-03-01 Average,99,99\n{lines(range(9))}")) == list(range(9))
    with pytest.raises(BadInput, match="may be totals or readings"):
        read(tmp_path, "turbine,wind,power\nT01 Average,99,99\n" + "T01,1,1\n" * 9)


@pytest.mark.parametrize("count", [3, 1000])
@pytest.mark.parametrize(("name", "values"), [("{}", ","), ("{}", "99,99"), ("WTG{}", ",")])
def test_a_footer_may_count_the_records(tmp_path, name, values, count):
    text = "".join(f"{name.format(number)},{number},1\n" for number in range(count))
    rows = read(tmp_path, f"id,wind,power\n{text}Total records: {count},{values}\n")
    assert winds(rows) == list(range(count))
    assert rows.notes == ["lines that are unlike the rows, such as totals, left out: 1 (a.csv)"]


def test_a_name_that_comes_again_under_plain_numbers_is_no_footer(tmp_path):
    with pytest.raises(BadInput, match="may be totals or readings"):
        read(tmp_path, "turbine,wind,power\n" + "1,1,1\n" * 20 + "Total Lindsey 2,1,1\n" * 3)


@pytest.mark.parametrize("above", [0, 9])
@pytest.mark.parametrize(
    ("comment", "delimiter"),
    [("# power wind", ","), ("# power wind", " "), ("# Columns: power (kW); wind (m/s)", ","), ("# power,speed", ",")],
)
def test_a_comment_may_not_list_the_columns_in_another_order_than_names(tmp_path, comment, delimiter, above):
    row = f"7{delimiter}1000\n"
    with pytest.raises(BadInput, match="order"):
        read(tmp_path, f"{row * above}{comment}\n{row * 9}", names=["wind", "power"])


@pytest.mark.parametrize("delimiter", ", ")
@pytest.mark.parametrize("comment", ["# wind power", "# Power curve", "# power against wind", "## wind (m/s) power"])
def test_other_comments_leave_names_as_they_are(tmp_path, comment, delimiter):
    assert winds(read(tmp_path, f"{comment}\n7{delimiter}1000\n", names=["wind", "power"])) == [7]


@pytest.mark.parametrize(
    ("comment", "delimiter", "first"),
    [
        ("# timestamp temp wind power", " ", ["date", "clock"]),
        ("# timestamp, temp, rh, wind, power", " ", ["date", "clock", "humidity"]),
        ("# Columns = temp wind power", " ", []),
        ("# columns temp wind power", ",", []),
        ("# timestamp temp wind power", ",", ["time"]),
    ],
)
def test_a_list_in_another_order_may_have_more_or_fewer_words_than_names(tmp_path, comment, delimiter, first):
    names = [*first, "wind", "temp", "power"]
    row = delimiter.join("7" * len(names)) + "\n"
    with pytest.raises(BadInput, match="a comment lists the columns in another order"):
        read(tmp_path, f"{comment}\n{row}", names=names)
    in_order = comment.replace("temp", "@").replace("wind", "temp").replace("@", "wind")
    assert winds(read(tmp_path, f"{in_order}\n{row}", names=names)) == [7]


@pytest.mark.parametrize("title", ["wind power data", "time and wind", "power against wind", "power and wind by time"])
def test_a_title_with_names_in_it_is_no_list_of_columns(tmp_path, title):
    assert winds(read(tmp_path, f"# {title}\n{lines([0, 1])}", names=["time", "wind", "power"])) == [0, 1]
    assert winds(read(tmp_path, f"{HEADER}{lines([0])}# {title}\n{lines([1])}")) == [0, 1]


LOGGER = "# Wind Power Temp Logger v2\n7,20,1000\n"


def test_a_title_that_could_be_a_list_is_passed_with_names_that_it_lacks(tmp_path):
    with pytest.raises(BadInput, match=r"line 1: .* skip_lines=1"):
        read(tmp_path, LOGGER, names=["wind", "temp", "power"])
    rows = read_rows(tmp_path, "c3", features={"wind": "c1"}, names=["c1", "c2", "c3"], regression=True)
    assert (winds(rows), rows[0][1].item()) == ([7], 1000)


def test_a_title_that_begins_with_the_names_in_another_order_is_read(tmp_path):
    rows = read(tmp_path, LOGGER, names=["wind", "temp", "power"], skip_lines=1)
    assert winds(rows) == [7]
    assert rows.notes == ["lines that skip_lines= names, left out: 1 (a.csv)"]


@pytest.mark.parametrize("names", [None, ["time", "wind", "power"]])
def test_the_lines_that_a_refusal_says_to_skip_are_skipped(tmp_path, names):
    text = ("Exported,by,hand\n\nfrom,the,logger\n" if names else "2026-03-01,1,2\n" + HEADER) + lines(range(3))
    count = 3 if names else 1
    with pytest.raises(BadInput, match=f"skip_lines={count} "):
        read(tmp_path, text, names=names)
    assert winds(read(tmp_path, text, names=names, skip_lines=count)) == [0, 1, 2]


@pytest.mark.parametrize("other", ["0.csv", "z.csv"])
def test_a_file_of_averages_beside_the_readings_holds_no_rows(tmp_path, other):
    (tmp_path / other).write_text(HEADER + "".join(f"2026-03-0{day} average,99,99\n" for day in range(1, 8)))
    rows = read(tmp_path, HEADER + lines(range(9)))
    assert winds(rows) == list(range(9))
    assert rows.notes == [f"lines that are unlike the rows, such as totals, left out: 7 ({other})"]
    assert len(read(tmp_path, f"{HEADER}2026-04-01 average,1,1\n")) == 8

    (tmp_path / other).write_text("turbine,wind,power\nT01 average,99,99\n")
    with pytest.raises(BadInput, match="may be totals or readings"):
        read(tmp_path, "turbine,wind,power\n" + "T01,1,1\n" * 9)


@pytest.mark.parametrize("names", [["Day 1 mean", "Day 2 mean", "Week 1 mean"], ["Q1 average", "north", "Q2 average"]])
def test_averages_of_other_lines_never_pass_for_rows(tmp_path, names):
    with pytest.raises(BadInput, match="may be totals or readings"):
        read(tmp_path, "name,wind,power\n" + "".join(f"{name},1,1\n" for name in names))


@pytest.mark.parametrize("above", [0, 2])
@pytest.mark.parametrize("remark", ["power in kW, wind in m/s", "temp sensor replaced, wind ok"])
def test_a_remark_among_columns_that_spaces_divide_is_no_list(tmp_path, remark, above):
    text = "1 7 3 4\n" * above + f"# {remark}\n1 7 3 4\n"
    assert winds(read(tmp_path, text, names=["time", "wind", "temp", "power"])) == [7] * (above + 1)


@pytest.mark.xfail(strict=True, reason="nothing tells that caption from a turbine's name")
def test_a_total_that_looks_like_a_turbine_does_not_train(tmp_path):
    readings = "".join(f"{name},{number % 9},1\n" for name in ("North", "South") for number in range(100))
    assert len(read(tmp_path, f"turbine,wind,power\n{readings}North Total,396,100\n")) == 200
