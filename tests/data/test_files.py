"""Every file is read once and whole, in one state, or is named."""

import bz2
import lzma
import os
import pickle
import warnings
import zipfile
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest
import torch

from skerry import read_rows
from skerry.data import columns, snapshot
from skerry.errors import BadInput


def table(numbers, header="time,n,y\n"):
    return header + "".join(f"{number},{number},{number}\n" for number in numbers)


def read(source, **options):
    return read_rows(source, **{"label": "y", "regression": True, "features": ["n"]} | options)


def numbers(rows):
    return rows.take(torch.arange(len(rows)))[0].flatten().tolist()


def archive(path, *members):
    with warnings.catch_warnings(action="ignore"), zipfile.ZipFile(path, "w") as file:
        for name, text in members:
            file.writestr(name, text)


def test_an_archive_is_no_folder_of_its_own(tmp_path):
    archive(tmp_path / "a.zip", ("a.csv", table(range(20))))
    archive(tmp_path / "b.zip", ("b.csv", table(range(10, 30))))
    assert len(read(tmp_path, time="time", group="<folder>", window=6)) == 25


def test_members_of_one_name_are_refused(tmp_path):
    archive(tmp_path / "a.zip", ("a.csv", table(range(5))), ("a.csv", table(range(5, 9))))
    with pytest.raises(BadInput, match=r"a\.zip: several of its files have one name"):
        read(tmp_path)


@pytest.mark.parametrize(("suffix", "module"), [("xz", lzma), ("bz2", bz2)])
def test_no_stream_of_a_compressed_log_vanishes(tmp_path, suffix, module):
    first, second = (module.compress(text.encode()) for text in (table(range(5000)), table(range(5000, 5009), "")))
    (path := tmp_path / f"a.csv.{suffix}").write_bytes(first + bytes(512) + second)
    assert numbers(read(path)) == list(range(5009))
    for damaged in (b"x" + second[1:], second[:-9]):
        path.write_bytes(first + damaged)
        with pytest.raises(BadInput, match=f"a.csv.{suffix}: cannot be read"):
            read(path)


def test_a_table_may_have_its_labels_name(tmp_path):
    for name in ("2025/a.npy", "2026/y.npy"):
        (tmp_path / name).parent.mkdir()
        np.save(tmp_path / name, np.zeros(5, [("n", "f4"), ("y", "f4")]))
    assert len(read(tmp_path)) == 10


def test_a_pattern_passes_over_no_folder_that_cannot_be_read(tmp_path):
    (tmp_path / "a").mkdir()
    (tmp_path / "a/a.csv").write_text(table(range(5)))
    (tmp_path / "b").symlink_to("a disk that is not mounted")
    with pytest.raises(BadInput, match="/b: No such file"):
        read(f"{tmp_path}/*/*.csv")


def test_brackets_in_a_folders_name_are_no_pattern(tmp_path, monkeypatch):
    for name, count in (("exports[2]", 3), ("exports2", 5)):
        (tmp_path / name).mkdir()
        (tmp_path / name / "a.csv").write_text(table(range(count)))
    monkeypatch.chdir(tmp_path / "exports[2]")
    assert len(read("*.csv")) == len(read(f"{tmp_path}/exports[2]/*.csv")) == 3


@pytest.mark.parametrize("turbines", [1, 3])
@pytest.mark.parametrize("names", [("a.csv", "a.csv"), ("a.csv", "b.csv")])
def test_a_reading_that_is_there_twice_counts_once(tmp_path, names, turbines):
    for name, times in zip(names, (range(200), range(100, 300)), strict=True):
        with (tmp_path / name).open("a") as file:
            file.write("time,n,y\n" + "".join(f"{t},{t * turbines + n},0\n" for t in times for n in range(turbines)))
    remedy = {"duplicates": "drop"} if turbines > 1 and names[0] == names[1] else {}
    assert numbers(read(tmp_path, time="time", **remedy)) == list(range(300 * turbines))


def settled(folder, **remedy):
    with pytest.raises(BadInput, match=f"{next(iter(remedy))}="):
        read(folder, time="time")
    return read(folder, time="time", **remedy)


def test_equal_readings_of_one_date_are_no_copies(tmp_path):
    (tmp_path / "a.csv").write_text("time,n,y\n" + "".join(f"2026-03-01,{n},0\n" for n in (0, 0, 1, 0, 1)))
    assert numbers(settled(tmp_path, duplicates="keep")) == [0, 0, 1, 0, 1]


@pytest.fixture
def while_reading(monkeypatch):
    """Does each of the list's deeds after one chunk."""
    deeds, convert = [], columns.Converter.convert

    def interrupted(self, chunk):
        if deeds:
            deeds.pop(0)()
        return convert(self, chunk)

    monkeypatch.setattr(columns.Converter, "convert", interrupted)
    return deeds


def test_logs_that_rotate_meanwhile_are_read_again(tmp_path, while_reading):
    def rotate():
        (tmp_path / "log.1").rename(tmp_path / "log.2")
        (tmp_path / "log").rename(tmp_path / "log.1")
        (tmp_path / "log").write_text(table([2]))

    (tmp_path / "log.1").write_text(table([0]))
    (tmp_path / "log").write_text(table([1]))
    while_reading.append(rotate)
    assert sorted(numbers(read(tmp_path))) == [0, 1, 2]


def test_a_file_that_never_stands_still_is_refused(tmp_path, while_reading):
    (path := tmp_path / "log").write_text(table([0]))
    while_reading += [lambda first=first: path.write_text(table([first])) for first in (10, 200, 3000)]
    with pytest.raises(BadInput, match="log was replaced or rewritten each time"):
        read(tmp_path)


def test_a_log_that_grows_is_read_to_its_last_whole_line(tmp_path, while_reading):
    def go_on():
        with path.open("a") as log:
            log.write("33,1033,1033\n")

    (path := tmp_path / "log").write_text(table(range(9)) + "10")
    while_reading.append(go_on)
    assert numbers(rows := read(tmp_path, features=["time"])) == list(range(9))
    assert "files that grew during the read" in rows.notes[0]
    assert numbers(read(tmp_path, features=["time"])) == [*range(9), 1033]


@pytest.mark.parametrize("began", ["before the read", "during the read"])
def test_an_export_that_is_written_meanwhile_is_read_whole(tmp_path, while_reading, monkeypatch, began):
    pieces = [table(range(first, first + 2000), "" if first else "time,n,y\n") for first in range(0, 10_000, 2000)]
    path, clock = tmp_path / "a.csv", SimpleNamespace(now=0.0)

    def write_on(mode="a"):
        with path.open(mode) as file:
            file.writelines(pieces[:1])
        del pieces[:1]

    def sleep(seconds):
        clock.now += seconds
        write_on()

    monkeypatch.setattr(snapshot, "time", SimpleNamespace(monotonic=lambda: clock.now, sleep=sleep), raising=False)
    if began == "before the read":
        write_on("w")
        while_reading.append(write_on)
    else:
        path.write_text("".join(pieces))
        while_reading.append(lambda: write_on("w"))
    assert numbers(read(tmp_path)) == list(range(10_000))


@pytest.mark.parametrize("began", ["before the read", "during the read"])
def test_a_folder_that_is_filled_again_meanwhile_is_read_whole(tmp_path, while_reading, monkeypatch, began):
    months = {tmp_path / f"{month}.csv": table(range(2000 * month, 2000 * month + 2000)) for month in range(5)}
    unwritten, clock = list(months), SimpleNamespace(now=0.0)

    def write_on():
        for path in unwritten[:1]:
            path.write_text(months[unwritten.pop(0)])

    def sleep(seconds):
        clock.now += seconds
        if round(clock.now / seconds) % 7 == 0:
            write_on()

    monkeypatch.setattr(snapshot, "time", SimpleNamespace(monotonic=lambda: clock.now, sleep=sleep))
    if began == "before the read":
        write_on()
        while_reading.append(write_on)
    else:
        for path, text in months.items():
            path.write_text(text)
        while_reading.append(lambda: [path.unlink() for path in months])
    rows = read(tmp_path)
    assert (numbers(rows), rows.notes) == (list(range(10_000)), [])


def test_files_that_come_or_go_during_the_read_are_named(tmp_path, while_reading):
    for number, name in enumerate("ab"):
        (tmp_path / f"{name}.csv").write_text(table([number]))
    while_reading += [(tmp_path / "b.csv").unlink, lambda: (tmp_path / "c.csv").write_text(table([2]))]
    assert numbers(rows := read(tmp_path)) == [0]
    assert rows.notes == [
        "files that were removed or renamed during the read: 1 (b.csv)",
        "files that appeared during the read, not read: 1 (c.csv)",
    ]


def test_a_file_of_the_same_size_and_time_may_be_another(tmp_path):
    for number in (1, 2):
        (tmp_path / ".new").write_text(table([number]))
        os.utime(tmp_path / ".new", (0, 0))
        (tmp_path / ".new").rename(tmp_path / "a.csv")
        assert numbers(read(tmp_path)) == [number]


@pytest.mark.skipif(not Path("/proc/self/fd").exists(), reason="elsewhere the replaced copy is refused")
def test_rows_stay_the_same_when_a_newer_copy_takes_their_place(tmp_path):
    (tmp_path / "a.csv").write_text(table(range(10, 20)))
    rows = read(tmp_path, time="time")
    (tmp_path / "a.csv").write_text(table(range(20)))
    read(tmp_path, time="time")
    training, heldout = pickle.loads(pickle.dumps(kept := rows.split(0.2)))
    assert [numbers(training), numbers(heldout)] == list(map(numbers, kept)) == [list(range(10, 18)), [18, 19]]


def test_turbines_that_all_stand_still_and_have_no_names_are_read(tmp_path):
    text = "".join(f"{time},{(3 * time + n) * bool(time % 5)},0\n" for time in range(1, 20) for n in range(3))
    (tmp_path / "a.csv").write_text("time,n,y\n" + text)
    assert len(settled(tmp_path, duplicates="keep")) == 57


def test_turbines_that_all_stand_still_are_no_copies(tmp_path):
    text = "".join(f"{time},{(3 * time + n) * bool(time % 5)},0,{n}\n" for time in range(1, 20) for n in range(3))
    (tmp_path / "a.csv").write_text("time,n,y,turbine\n" + text)
    assert len(settled(tmp_path, group="turbine")) == 57


def test_a_repeated_export_counts_once_however_many_readings_a_date_has(tmp_path):
    text = "".join(f"{day},{100 * day + n},0\n" for day in range(20) for n in range(2 + day))
    (tmp_path / "a.csv").write_text("time,n,y\n" + 2 * text)
    assert len(settled(tmp_path, duplicates="drop")) == text.count("\n")
