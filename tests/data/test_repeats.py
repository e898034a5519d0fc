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
        with pytest.raises(BadInput, match=UNCLEAR):
            values(tmp_path)
    assert values(tmp_path, group="who") == sorted(n for *_, n in readings)


@pytest.mark.parametrize("kind", sorted(FARMS.keys() - {"no alarm"}))
def test_a_column_of_turbines_tells_equal_readings_apart(tmp_path, kind):
    readings, times_over = FARMS[kind]
    write(tmp_path / "a.csv", readings * times_over, "Turbine ID")
    assert values(tmp_path) == sorted(n for *_, n in readings)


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
    assert values(tmp_path) == sorted(n for *_, n in readings)


def test_events_of_one_date_and_turbine_are_not_thinned_by_chance(tmp_path):
    draw = random.Random(0)
    write(tmp_path / "a.csv", [(day, 0, draw.randrange(2)) for day in range(50) for _ in range(6)], "turbine")
    with pytest.raises(BadInput, match="Without time=, every row counts"):
        values(tmp_path, group="turbine")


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
        if turbines == 1 or (not by_turbine and column == "turbine") or (states > 2 and not stops and not outages):
            raise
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
    assert values(tmp_path) == sorted(n for *_, n in log(range(1000), (), stop) + log(revised, revised, stop))


@pytest.mark.xfail(strict=True, raises=BadInput, reason="so many revisions could be another turbine's readings")
def test_one_turbines_exports_may_revise_thirty_readings(tmp_path):
    write(tmp_path / "a.csv", log(range(600), range(570, 600), ()), "")
    write(tmp_path / "b.csv", log(range(500, 1000), (), ()), "")
    assert len(values(tmp_path)) == 1030


def test_a_clock_may_be_put_back_at_the_end_of_a_stop(tmp_path):
    readings = [(time - 6 * (time >= 500), 0, n) for time, _, n in log(range(1000), stop=range(490, 503))]
    write(tmp_path / "a.csv", readings, "")
    assert values(tmp_path) == sorted(n for *_, n in set(readings))


def test_a_refusal_says_what_to_pass_for_one_turbine(tmp_path):
    for name, revised in (("a", [7, 30]), ("b", [])):
        write(tmp_path / f"{name}.csv", log(range(60), revised, stop=range(60)), "")
    with pytest.raises(BadInput, match='group="<folder>" if each folder holds one turbine'):
        values(tmp_path)
    assert values(tmp_path, group="<folder>") == [0] * 60 + [5000] * 2
