"""Equal readings of one time count once if they are copies and each time if they are not, or the read is refused."""

import random

import pytest
import torch

from skerry import read_rows
from skerry.errors import BadInput

UNCLEAR = r'\.csv: equal readings share their "time".*group="\.\.\."'


def write(path, readings, column):
    """A reading is a time, a turbine and a value. Without a `column`, the file does not name the turbine."""
    lines = [("time", column, "n"), *readings]
    path.write_text("".join(f"{time},{f'{turbine},' * bool(column)}{n}\n" for time, turbine, n in lines))


def values(folder, **options):
    rows = read_rows(folder, None, features=["n"], time="time", **options)
    return sorted(rows.take(torch.arange(len(rows)))[0].flatten().tolist())


def settled(folder, **remedy):
    """The values, once the refusal that names this argument has been heeded."""
    ((name, value),) = remedy.items()
    with pytest.raises(BadInput, match=f'{UNCLEAR}.*{name}="{value}"'):
        values(folder)
    return values(folder, **remedy)


def farm(turbines, value, times=60):
    return [(time, turbine, value(time, turbine)) for time in range(times) for turbine in range(turbines)]


def stopping(time, turbine):
    return (10 * time + turbine) * bool(time % 5)


FARMS = {  # the readings, and how many times over the file holds them
    "four and two alike": (farm(6, lambda time, turbine: 10 * time + turbine if time % 4 else turbine // 4), 1),
    "three and three alike": (farm(6, lambda time, turbine: 10 * time + turbine if time % 4 else turbine // 3), 1),
    "rare alarms": (farm(12, lambda time, turbine: int(time % 9 == 0 and turbine == time % 12)), 1),
    "no alarm": (farm(12, lambda time, turbine: 0), 1),
    "stops": (farm(3, stopping), 1),
    "doubled, with turbines out": ([each for each in farm(4, stopping) if each[0] % 2 or not each[1]], 2),
}


@pytest.mark.parametrize("kind", FARMS)
def test_readings_that_are_alike_by_chance_are_never_thinned(tmp_path, kind):
    readings, times_over = FARMS[kind]
    for column in ("", "who"):
        write(tmp_path / "a.csv", readings * times_over, column)
        assert settled(tmp_path, duplicates="keep") == sorted(n for *_, n in readings * times_over)
    assert values(tmp_path, group="who") == sorted(n for *_, n in readings)


@pytest.mark.parametrize("kind", FARMS)
def test_a_column_of_turbines_tells_equal_readings_apart_once_it_is_named(tmp_path, kind):
    readings, times_over = FARMS[kind]
    write(tmp_path / "a.csv", readings * times_over, "Turbine ID")
    with pytest.raises(BadInput, match=r"a column names different turbines.*group="):
        values(tmp_path)
    assert values(tmp_path, group="Turbine ID") == sorted(n for *_, n in readings)


def test_turbines_that_read_alike_all_along_are_no_copies_if_a_column_names_them(tmp_path):
    write(tmp_path / "a.csv", farm(3, lambda time, turbine: time), "turbine")
    assert len(settled(tmp_path, duplicates="keep")) == len(values(tmp_path, group="turbine")) == 180


@pytest.mark.parametrize("turbines", [1, 3])
def test_readings_that_all_differ_need_no_group(tmp_path, turbines):
    write(tmp_path / "a.csv", farm(turbines, lambda time, turbine: 10 * time + turbine), "turbine")
    assert len(values(tmp_path)) == 60 * turbines


def test_daily_exports_may_share_a_midnight_that_always_reads_the_same(tmp_path):
    for day in range(5):
        write(tmp_path / f"{day}.csv", [(time, 0, time % 24) for time in range(24 * day, 24 * day + 25)], "")
    assert len(values(tmp_path)) == 121


@pytest.mark.parametrize("options", [{}, {"window": 1}])
@pytest.mark.parametrize("kind", ["rare alarms", "no alarm"])
def test_one_turbines_file_is_no_copy_of_anothers(tmp_path, kind, options):
    readings = FARMS[kind][0]
    for turbine in range(12):
        write(tmp_path / f"{turbine}.csv", readings[turbine::12], "")
    with pytest.raises(BadInput, match='group="<file>"'):
        values(tmp_path, **options)
    assert len(values(tmp_path, group="<file>", **options)) == len(readings)


def test_a_clock_that_is_put_back_does_not_make_a_logs_repeats_unclear(tmp_path):
    readings = [(time, 0, place) for place, time in enumerate([*range(100), *range(94, 200)])]
    write(tmp_path / "a.csv", readings + readings[150:], "")
    assert settled(tmp_path, group="<folder>") == sorted(n for *_, n in readings)
    write(tmp_path / "a.csv", readings, "")
    write(tmp_path / "b.csv", readings[50:], "")
    assert values(tmp_path) == sorted(n for *_, n in readings)


def test_events_of_one_date_and_turbine_are_not_thinned_by_chance(tmp_path):
    draw = random.Random(0)
    write(tmp_path / "a.csv", [(day, 0, draw.randrange(2)) for day in range(50) for _ in range(6)], "turbine")
    with pytest.raises(BadInput, match='duplicates="keep" if every row counts'):
        values(tmp_path, group="turbine")
    assert len(values(tmp_path, group="turbine", duplicates="keep")) == 300


@pytest.mark.parametrize("seed", range(200))
def test_any_farms_exports_give_each_reading_once_or_are_refused(tmp_path, seed):
    draw = random.Random(seed)
    turbines, column = draw.choice([1, 2, 3, 6, 12]), draw.choice(["", "who", "turbine"])
    stops, outages = draw.choice([0, 0.2, 0.9]), draw.choice([0, 0.3])
    states = draw.choice([2, 10**6, 10**6])
    readings = []
    for time in range(120):
        stands_still, is_patchy = draw.random() < stops, draw.random() < outages
        present = [turbine for turbine in range(turbines) if not (is_patchy and draw.random() < 0.5)]
        readings += [(time, turbine, 0 if stands_still else draw.randrange(states)) for turbine in present]
    spans = draw.choice([[(0, 120)], [(0, 120)] * 2, [(0, 70), (50, 120)], [(0, 60), (30, 90), (45, 120)]])
    by_turbine, by_export, files = draw.random() < 0.2, draw.random() < 0.5, {}
    for number, (first, end) in enumerate(spans):
        for reading in readings:
            if first <= reading[0] < end:
                files.setdefault(reading[1] if by_turbine else number * by_export, []).append(reading)
    order = draw.choice([lambda _: 0, lambda reading: reading[0], lambda reading: reading[1], lambda _: draw.random()])
    for name, lines in files.items():
        write(tmp_path / f"{name}.csv", sorted(lines, key=order), column)

    expected = sorted(n for *_, n in readings)
    try:
        assert values(tmp_path) == expected
    except BadInput:
        is_plain = states > 2 and not stops and not outages and (len(spans) == 1 or (by_export and not by_turbine))
        if (turbines == 1 and stops < 0.9) or is_plain:
            raise
    if turbines == 1:
        assert values(tmp_path, group="<folder>") == expected
    if column or by_turbine:
        assert values(tmp_path, group=column or "<file>") == expected


def log(times, revised=(), stop=range(0)):
    return [(time, 0, (time + 1) * (time not in stop) + 5000 * (time in revised)) for time in times]


@pytest.mark.parametrize("names", ["ab", "aa"])
@pytest.mark.parametrize(
    ("first", "second", "revised", "stop"),
    [
        (range(503), range(500, 1000), [502], range(0)),
        (range(644), range(500, 1000), range(550, 580), range(0)),
        (range(644), range(500, 1000), [643], range(400, 700)),
        (range(1000), range(1000), [999], range(100, 700)),
    ],
)
def test_one_turbines_exports_may_revise_a_few_readings(tmp_path, names, first, second, revised, stop):
    exports = {name: [] for name in names}
    exports[names[0]] += log(first, revised, stop)
    exports[names[1]] += log(second, (), stop)
    for name, readings in exports.items():
        write(tmp_path / f"{name}.csv", readings, "")
    expected = log(range(1000), (), stop) + log(revised, revised, stop)
    assert settled(tmp_path, group="<folder>") == sorted(n for *_, n in expected)


def test_one_turbines_exports_may_revise_thirty_readings(tmp_path):
    write(tmp_path / "a.csv", log(range(600), range(570, 600), ()), "")
    write(tmp_path / "b.csv", log(range(500, 1000), (), ()), "")
    assert len(settled(tmp_path, group="<folder>")) == 1030


def test_a_clock_may_be_put_back_at_the_end_of_a_stop(tmp_path):
    readings = [(time - 6 * (time >= 500), 0, n) for time, _, n in log(range(1000), stop=range(490, 503))]
    write(tmp_path / "a.csv", readings, "")
    assert settled(tmp_path, duplicates="drop") == sorted(n for *_, n in set(readings))


def test_a_refusal_says_what_to_pass_for_one_turbine(tmp_path):
    for name, revised in (("a", [7, 30]), ("b", [])):
        write(tmp_path / f"{name}.csv", log(range(60), revised, stop=range(60)), "")
    with pytest.raises(BadInput, match='group="<folder>" if each folder holds one turbine'):
        values(tmp_path)
    assert values(tmp_path, group="<folder>") == [0] * 60 + [5000] * 2


@pytest.mark.parametrize("names", ["ab", "aa"])
def test_exports_may_revise_every_other_reading_of_their_overlap(tmp_path, names):
    readings = [(time, 0, time) for time in range(1000)]
    revised = [(time, 0, -1 - n) for time, _, n in readings[500:600:2]]
    exports = {name: [] for name in names}
    exports[names[0]] += readings[:500] + readings[501:600:2] + revised
    exports[names[1]] += readings[500:]
    for name, lines in exports.items():
        write(tmp_path / f"{name}.csv", lines, "")
    assert settled(tmp_path, group="<folder>") == sorted(n for *_, n in readings + revised)


def test_files_that_agree_in_part_all_along_could_be_one_turbines_or_two(tmp_path):
    """A second export with revised faults reads like a second turbine under the same farm's wind."""
    for name, faults in (("a", range(0)), ("b", range(300, 600))):
        text = "".join(f"{time},{time},{int(time in faults)}\n" for time in range(1000))
        (tmp_path / f"{name}.csv").write_text("time,wind,label\n" + text)
    with pytest.raises(BadInput, match=UNCLEAR):
        read_rows(tmp_path, features=["wind"], time="time")
    counts = [len(read_rows(tmp_path, features=["wind"], time="time", group=by)) for by in ("<folder>", "<file>")]
    assert counts == [1300, 2000]


@pytest.mark.parametrize("again", [range(20, 21), range(18, 24)])
def test_a_farms_repeated_lines_do_not_pass_for_turbines_in_a_stop(tmp_path, again):
    readings = farm(3, stopping)
    write(tmp_path / "a.csv", readings + [each for each in readings if each[0] in again], "")
    with pytest.raises(BadInput, match=UNCLEAR):
        values(tmp_path)


@pytest.mark.parametrize("options", [{}, {"group": "turbine"}])
@pytest.mark.parametrize("spelling", ["WTG 1", "wtg-01", "WTG_001"])
def test_a_turbine_whose_name_is_spelt_in_two_ways_counts_once(tmp_path, spelling, options):
    readings = [(time, "WTG01", time) for time in range(60)] + [(time, spelling, time) for time in range(30, 90)]
    write(tmp_path / "a.csv", readings, "turbine")
    with pytest.raises(BadInput, match=r'row 61, .*similar_names="same"' if options else UNCLEAR):
        values(tmp_path, **options)
    assert values(tmp_path, **options, similar_names="same") == list(range(90))


def test_names_that_differ_in_more_than_their_spelling_are_other_turbines(tmp_path):
    names = ["T1", "T10", "T1-1", "T11", "T1.1", "T1.01", "T1a"]
    write(tmp_path / "a.csv", [(time, name, time) for time in range(9) for name in names], "turbine")
    assert len(values(tmp_path, group="turbine")) == 9 * len(names)


def test_two_turbines_of_three_that_read_alike_once_are_no_copies(tmp_path):
    write(tmp_path / "a.csv", farm(3, lambda time, turbine: 10 * time + (turbine if time else turbine // 2)), "")
    assert len(settled(tmp_path, duplicates="keep")) == 180


def test_unnamed_turbines_that_stand_still_while_their_files_overlap_both_count(tmp_path):
    first = [(time, 0, time * (time < 20)) for time in range(60)]
    second = [(time, 1, time * (time >= 80)) for time in range(40, 100)]
    write(tmp_path / "a.csv", first, "")
    write(tmp_path / "b.csv", second, "")
    assert settled(tmp_path, group="<file>") == sorted(n for *_, n in first + second)


@pytest.mark.parametrize("options", [{"duplicates": "drop"}, {"group": "turbine"}])
@pytest.mark.parametrize("revised", [[99], [51], range(70, 75), range(83, 88)])
@pytest.mark.parametrize("again", [1, 2])
def test_a_reading_that_a_file_holds_twice_beside_its_revision_counts_once(tmp_path, again, revised, options):
    readings, revisions = log(range(100), stop=range(73, 85)), log(revised, revised)
    write(tmp_path / "a.csv", readings + readings[50:] * again + revisions, "turbine" if options else "")
    assert values(tmp_path, **options) == sorted(n for *_, n in readings + revisions)


def test_turbines_that_rarely_report_and_stand_still_are_no_copies_beside_a_revision(tmp_path):
    readings = log(range(100)) + [(time, turbine, 0) for time in range(10, 15) for turbine in (1, 2)]
    write(tmp_path / "a.csv", readings + log(range(50, 100)), "who")
    with pytest.raises(BadInput, match=UNCLEAR):
        values(tmp_path)
    assert values(tmp_path, group="who") == sorted(n for *_, n in readings)


def test_a_copy_beside_its_revision_counts_once_though_the_reading_before_it_has_none(tmp_path):
    readings = log(range(100)) + log([99], [99])
    write(tmp_path / "a.csv", readings + log([99]), "")
    assert settled(tmp_path, group="<folder>") == sorted(n for *_, n in readings)


def test_no_window_spans_turbines_whose_names_differ_only_by_a_zero(tmp_path):
    readings = [(time, name, n) for time in range(30) for n, name in enumerate(["A1", "A01"])]
    write(tmp_path / "a.csv", readings, "turbine")
    with pytest.raises(BadInput, match='similar_names="different"') as refusal:
        read_rows(tmp_path, None, features=["n"], group="turbine", window=2)
    assert "a01" not in str(refusal.value)
    rows = read_rows(tmp_path, None, features=["n"], group="turbine", window=2, similar_names="different")
    assert len(rows) == 58
    assert not rows.take(torch.arange(len(rows)))[0].diff(dim=1).any()


@pytest.mark.parametrize(
    "options",
    [{"duplicates": "last"}, {"duplicates": "keep", "window": 2}, {"similar_names": True}, {"skip_lines": -1}],
)
def test_a_remedy_that_means_nothing_is_refused(tmp_path, options):
    write(tmp_path / "a.csv", log(range(9)), "")
    with pytest.raises(BadInput, match="wrong argument"):
        values(tmp_path, **options)
