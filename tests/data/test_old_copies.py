"""Next month's first read clears away the copies that nobody reads any more."""

import os
import shutil
import time

import pytest

from skerry.data.old_copies import UNREAD_S
from skerry.data.rows import read_rows


@pytest.fixture
def read(tmp_path):
    def read_month(name):
        if not (folder := tmp_path / name).exists():
            folder.mkdir()
            (folder / "a.csv").write_text("wind,fault\n" + "".join(f"{row}.5,{row % 2}\n" for row in range(40)))
        return read_rows(folder / "*.csv", label="fault", cache=tmp_path / "cache")

    return read_month


def copies(tmp_path):
    return len(list(tmp_path.glob("cache/*/rows")))


def test_a_copy_goes_with_its_source_and_is_still_read_by_whoever_has_it_open(read, tmp_path):
    january = read("january")
    read("held out")
    assert copies(tmp_path) == 2
    shutil.rmtree(tmp_path / "january")
    read("february")
    assert copies(tmp_path) == 2 and january[39][0].item() == 39.5


def test_only_copies_that_have_long_been_unread_go(read, tmp_path):
    read("january"), read("held out")
    (other := tmp_path / "cache/notes").mkdir()
    other.with_suffix(".lock").touch()
    for lock in tmp_path.glob("cache/*.lock"):
        os.utime(lock, (long_ago := time.time() - 2 * UNREAD_S, long_ago))
    read("held out"), read("february")
    assert copies(tmp_path) == 2 and other.exists()
    assert len(read("january")) == 40
