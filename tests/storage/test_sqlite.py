import asyncio
import errno
import itertools
import os
import random
import sqlite3
import subprocess
import sys
from contextlib import closing

import pytest

from skerry.errors import BadInput, RunFailed
from skerry.storage import sqlite
from skerry.storage.sqlite import SqliteDisk, read_values


@pytest.fixture
def path(tmp_path):
    return tmp_path / "state ?#%" / "shelf.db"


def write(path, entries):
    with closing(SqliteDisk(path)) as disk:
        asyncio.run(disk.put(entries))


def sql(path, statement):
    with closing(sqlite3.connect(path)) as connection, connection:
        connection.execute(statement)


def test_concurrent_calls_match_a_dict_used_in_the_same_order(path):
    async def story(disk):
        draw, model, calls, expected = random.Random(0), {}, [], []
        names = [f"{series}#{piece}" for series in ("a", "a%", "a_", "b", "é") for piece in range(4)]
        for _ in range(600):
            keys = draw.sample(names, 3)
            match draw.randrange(3):
                case 0:
                    entries = {key: draw.randbytes(draw.choice([0, 9, 9000])) for key in keys}
                    model |= entries
                    call, answer = disk.put(entries), None
                case 1:
                    call, answer = disk.get(keys), [model.get(key) for key in keys]
                case _:
                    prefix = keys[0][: draw.randrange(3)]
                    call, answer = disk.keys(prefix), sorted(key for key in model if key.startswith(prefix))
            calls.append(asyncio.create_task(call))
            expected.append(answer)
        assert await asyncio.gather(*calls) == expected
        return model

    with closing(SqliteDisk(path)) as disk:
        model = asyncio.run(story(disk))
        assert read_values(path, [*model, "absent"]) == [*model.values(), None]


def test_a_killed_process_keeps_every_put_that_returned_and_no_half_put(path):
    script = """
import asyncio, itertools, pathlib, sys
from skerry.storage.sqlite import SqliteDisk
async def main(disk):
    for number in itertools.count():
        await disk.put({f"a{number}": bytes(30000), f"b{number}": bytes(30000)})
        print(number, flush=True)
asyncio.run(main(SqliteDisk(pathlib.Path(sys.argv[1]))))
"""
    with subprocess.Popen([sys.executable, "-c", script, path], stdout=subprocess.PIPE) as writer:
        while int(writer.stdout.readline()) < 100:
            pass
        writer.kill()
    with closing(SqliteDisk(path)) as disk:
        assert disk.set_aside is None
        assert len(asyncio.run(disk.keys("a"))) == len(asyncio.run(disk.keys("b"))) > 100


def test_a_full_disk_raises_os_error_and_writes_none_of_the_entries(path):
    with closing(SqliteDisk(path)) as disk:
        disk._connection.execute("PRAGMA max_page_count = 20")
        with pytest.raises(OSError) as caught:
            asyncio.run(disk.put({"small": b"1", "large": bytes(10**6)}))
        assert caught.value.errno == errno.ENOSPC
        asyncio.run(disk.put({"later": b"2"}))
        assert asyncio.run(disk.keys()) == ["later"]


def test_a_flipped_bit_or_a_misplaced_value_counts_as_absent(path):
    write(path, {"flipped": b"marker" * 9, "moved": b"value", "sound": b"value"})
    sql(path, "UPDATE entries SET key = 'elsewhere' WHERE key = 'moved'")
    path.write_bytes(path.read_bytes().replace(b"marker", b"markes", 1))
    with closing(SqliteDisk(path)) as disk:
        assert asyncio.run(disk.get(["flipped", "elsewhere", "sound"])) == [None, None, b"value"]


@pytest.mark.parametrize(("start", "readable"), [(0, 0), (100, 0), (4096, 0), (8192, 100)])  # the last is the index
def test_a_corrupt_file_is_set_aside_and_never_overwritten(path, start, readable):
    for number in (1, 2):
        write(path, {str(key): bytes(500) for key in range(100)})
        content = bytearray(path.read_bytes())
        content[start : start + 60] = b"\xff" * 60
        path.write_bytes(content)
        with closing(SqliteDisk(path)) as disk:
            assert disk.set_aside.name == f"shelf.db.corrupt-{number}"
            assert disk.set_aside.read_bytes() == content
            assert asyncio.run(disk.keys()) == sorted(map(str, range(readable)))


def test_one_bad_page_costs_only_the_entries_near_it(path):
    entries = {f"piece#{number}": bytes([number]) * 3000 for number in range(50)}
    write(path, entries)
    content = bytearray(path.read_bytes())
    start = content.index(entries["piece#25"]) // 4096 * 4096
    content[start : start + 4096] = bytes(4096)
    path.write_bytes(content)
    with closing(SqliteDisk(path)) as disk:
        kept = asyncio.run(disk.keys())
        assert disk.set_aside and len(kept) >= 47
        assert asyncio.run(disk.get(kept)) == [entries[key] for key in kept]


@pytest.mark.parametrize(
    ("sound", "damaged"), [(b"piece#1", b"piece#x"), (b"checksum", b"chucksum"), (b"PRIMARY", b"PR\xc9MARY")]
)
def test_a_damaged_key_or_schema_is_found_at_the_start(path, sound, damaged):
    write(path, {"piece#1": b"1"})
    path.write_bytes(damaged.join(path.read_bytes().rsplit(sound, 1)))
    with closing(SqliteDisk(path)) as disk:
        assert disk.set_aside
        asyncio.run(disk.put({"piece#1": b"2"}))
        assert asyncio.run(disk.keys()) == ["piece#1"]


def test_corruption_found_while_running_is_a_failure_and_stops_all_writes(path):
    write(path, {str(key): bytes(3000) for key in range(200)})
    with closing(SqliteDisk(path)) as disk:
        with path.open("r+b") as file:
            file.seek(3 * 4096)
            file.write(bytes(150 * 4096))
        with pytest.raises(OSError):
            asyncio.run(disk.get([str(key) for key in range(200)]))
        with pytest.raises(OSError):
            asyncio.run(disk.put({"vote": b"1"}))
        with pytest.raises(RunFailed, match="Start the site again"):
            asyncio.run(disk.failure())


def test_a_newer_format_is_refused_and_left_alone(path):
    write(path, {"vote": b"1"})
    sql(path, "PRAGMA user_version = 2")
    content = path.read_bytes()
    for opener in (SqliteDisk, lambda path: read_values(path, [])):
        with pytest.raises(BadInput, match="newer skerry"):
            opener(path)
    assert path.read_bytes() == content


def test_a_reader_does_not_create_a_missing_file(tmp_path):
    with pytest.raises(OSError):
        read_values(tmp_path / "absent.db", [])
    assert not list(tmp_path.iterdir())


def test_another_runs_file_is_set_aside_with_all_that_it_holds(path):
    for stamp in ("", "january north", "february north", "february south"):
        with closing(SqliteDisk(path, stamp)) as disk:
            assert bool(disk.set_aside) == bool(stamp)
            assert asyncio.run(disk.keys()) == []
            asyncio.run(disk.put({"vote": stamp.encode()}))
    assert read_values(path.with_name("shelf.db.corrupt-2"), ["vote"]) == [b"january north"]


def test_a_backup_under_this_runs_log_gives_none_of_its_entries(path):
    with closing(SqliteDisk(path, "january")) as disk:
        asyncio.run(disk.put({str(key): b"january" * 100 for key in range(50)}))
    backup = path.read_bytes()
    path.unlink()
    with closing(SqliteDisk(path, "february")) as disk:
        asyncio.run(disk.put({"vote": b"february"}))
    path.write_bytes(path.read_bytes()[:28] + backup[28:32] + path.read_bytes()[32:4096] + backup[4096:])  # one page
    with closing(SqliteDisk(path, "february")) as disk:
        assert asyncio.run(disk.keys()) == []
        assert asyncio.run(disk.get(["0", "49"])) == [None, None]


def test_no_flipped_bit_of_the_header_keeps_a_site_from_starting_or_writing(tmp_path):
    with closing(SqliteDisk(tmp_path / "sound.db", "run")) as disk:
        asyncio.run(disk.put({"vote": b"1"}))
    sound = disk.path.read_bytes()
    for place in (*range(18, 20), *range(60, 64)):  # the versions that may write and read it, and ours
        for bit in range(8):
            path = tmp_path / f"{place}-{bit}.db"
            path.write_bytes(sound[:place] + bytes([sound[place] ^ 1 << bit]) + sound[place + 1 :])
            with closing(SqliteDisk(path, "run")) as disk:
                asyncio.run(disk.put({"later": b"2"}))
                assert asyncio.run(disk.get(["vote"])) == [b"1"] or (place == 19 and disk.set_aside)


def test_a_passing_read_error_is_not_corruption(path, monkeypatch):
    """SQLite turns EIO into "malformed"."""

    def failing(call, error, times):
        calls = itertools.count()

        def attempt(*arguments, **options):
            if next(calls) < times:
                raise error
            return call(*arguments, **options)

        return attempt

    write(path, {"vote": b"1"})
    monkeypatch.setattr(sqlite, "_is_intact", failing(sqlite._is_intact, sqlite._Damaged(), 2))
    monkeypatch.setattr(os, "pread", failing(os.pread, OSError(errno.EIO, "Input/output error"), 5))
    monkeypatch.setattr(sqlite, "_get", failing(sqlite._get, sqlite._Damaged(), 1))
    with closing(SqliteDisk(path)) as disk:
        assert (disk.set_aside, asyncio.run(disk.get(["vote"]))) == (None, [b"1"])
