import asyncio
import errno
import random
import sqlite3
import subprocess
import sys
from contextlib import closing

import pytest

from skerry.errors import BadInput
from skerry.storage.sqlite import SqliteDisk, SqliteReader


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
        with SqliteReader(path) as reader:
            assert dict(zip(reader.keys(), reader.get(reader.keys()), strict=True)) == model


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


@pytest.mark.parametrize("start", [0, 100, 4096, 8192])
def test_a_corrupt_file_is_set_aside_and_never_overwritten(path, start):
    for number in (1, 2):
        write(path, {str(key): bytes(500) for key in range(100)})
        content = bytearray(path.read_bytes())
        content[start : start + 60] = b"\xff" * 60
        path.write_bytes(content)
        with closing(SqliteDisk(path)) as disk:
            assert disk.set_aside.name == f"shelf.db.corrupt-{number}"
            assert disk.set_aside.read_bytes() == content
            assert asyncio.run(disk.keys()) == []


def test_a_newer_format_is_refused_and_left_alone(path):
    write(path, {"vote": b"1"})
    sql(path, "PRAGMA user_version = 2")
    content = path.read_bytes()
    for opener in (SqliteDisk, SqliteReader):
        with pytest.raises(BadInput, match="newer skerry"):
            opener(path)
    assert path.read_bytes() == content


def test_a_reader_does_not_create_a_missing_file(tmp_path):
    with pytest.raises(OSError):
        SqliteReader(tmp_path / "absent.db")
    assert not list(tmp_path.iterdir())
