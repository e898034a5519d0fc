"""A read error is no bad input, and costs a sound file only once it has lasted five minutes."""

import asyncio
import errno
import os
import threading
from contextlib import closing
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace

from skerry import read_rows
from skerry.errors import BadInput, RunFailed, exit_status
from skerry.fleet.bundle import ParentFile
from skerry.formats.documents import read_json
from skerry.net.tls.generations import Generations, with_earlier_retirements
from skerry.net.tls.identity import Authority, Identity
from skerry.storage import patience, sqlite
from skerry.storage.records import Record
from skerry.storage.sqlite import SqliteDisk
from skerry.tasks.failures import blamed
from skerry.tensors.files import read_state
from tests.trainer.sites import still_fleet

EIO = OSError(errno.EIO, "Input/output error")
UNREADABLE = Path("/proc/self/mem")  # whose first page is never mapped


def in_a_task(path):
    with blamed("reading", path.parent):
        path.read_bytes()


READERS = {
    "bundle.json": lambda path: read_json(path, dict),
    "fleet.json": lambda path: Identity.load(path.parent),
    "key.pem": lambda path: Identity.load(path.parent),
    "authority.json": lambda path: Authority(path.parent),
    "final.safetensors": read_state,
    "table.txt": in_a_task,
}


@pytest.mark.parametrize("name", READERS)
def test_a_read_error_ends_a_command_with_a_status_after_which_it_is_started_again(tmp_path, name):
    Authority(tmp_path).issue("north", tmp_path)
    (tmp_path / name).unlink(missing_ok=True)
    (tmp_path / name).symlink_to(UNREADABLE)
    with pytest.raises((OSError, BadInput)) as caught:
        READERS[name](tmp_path / name)
    assert exit_status(caught.value) == 1


def test_nobody_is_told_to_move_a_data_file_away_for_a_read_error(tmp_path, monkeypatch):
    np.save(tmp_path / "rows.npy", np.ones((4, 2)))
    monkeypatch.setattr(np, "load", lambda *_, **__: UNREADABLE.read_bytes())
    with pytest.raises(BadInput, match=r"rows\.npy") as caught:
        read_rows(tmp_path / "rows.npy", cache=tmp_path / "cache")
    assert exit_status(caught.value) == 1 and "move it away" not in str(caught.value)


def test_a_parent_that_cannot_be_read_is_not_missing(tmp_path):
    bundle = still_fleet(tmp_path, steps_due=1)[0].bundle
    bundle.settings = replace(bundle.settings, parent=ParentFile("elsewhere", "00"))
    (bundle.path / "parent.safetensors").symlink_to(UNREADABLE)
    with pytest.raises(OSError):
        print(bundle.init_from)
    assert bundle.find_parent() is None  # so that a neighbour can send it


class Spell:
    """Reads of one database fail while `is_bad()`. SQLite calls that corruption. Pauses take no real time."""

    def __init__(self, monkeypatch, path):
        self.path, self.now_s, self.is_bad, self.has_bad_folder = path, 0.0, lambda: False, False
        with closing(SqliteDisk(path)) as disk:
            asyncio.run(disk.put({"vote": b"1"}))
        inode, spell = path.stat().st_ino, self

        class Closed(threading.Event):
            def wait(self, pause_s):
                spell.sleep(pause_s)

        def failing(call, error, hits):
            def attempt(*arguments, **options):
                if hits(*arguments) and self.is_bad():
                    raise error
                return call(*arguments, **options)

            return attempt

        def is_hit(file, _):
            return self.has_bad_folder or (file.exists() and file.stat().st_ino == inode)

        monkeypatch.setattr(patience, "time", SimpleNamespace(monotonic=lambda: self.now_s, sleep=self.sleep))
        monkeypatch.setattr(sqlite, "threading", SimpleNamespace(Event=Closed, Thread=threading.Thread))
        monkeypatch.setattr(sqlite, "_open", failing(sqlite._open, sqlite._Damaged(), is_hit))
        monkeypatch.setattr(sqlite, "_get", failing(sqlite._get, sqlite._Damaged(), lambda *_: True))
        monkeypatch.setattr(os, "pread", failing(os.pread, EIO, lambda file, *_: os.fstat(file).st_ino == inode))
        monkeypatch.setattr(Path, "read_bytes", failing(Path.read_bytes, EIO, lambda file: file.parent == path.parent))

    def sleep(self, pause_s):
        self.now_s += pause_s

    def last(self, until_s):
        self.is_bad = lambda: self.now_s < until_s


@pytest.fixture
def spell(monkeypatch, tmp_path):
    return Spell(monkeypatch, tmp_path / "books.db")


@pytest.mark.parametrize(("lasts_s", "is_kept"), [(295, True), (320, False)])
def test_a_database_is_set_aside_only_after_five_minutes(spell, lasts_s, is_kept):
    spell.last(lasts_s)
    with closing(SqliteDisk(spell.path)) as disk:
        assert (disk.set_aside is None) == is_kept


def test_nothing_is_set_aside_while_the_whole_disk_fails(spell):
    spell.has_bad_folder = True
    spell.last(500)
    with pytest.raises(OSError):
        SqliteDisk(spell.path)
    with closing(SqliteDisk(spell.path)) as disk:
        assert asyncio.run(disk.get(["vote"])) == [b"1"]
    assert not [*spell.path.parent.glob("*corrupt*")]


def test_reads_that_fail_now_and_then_are_no_corruption(spell):
    fails = iter([True, True, *[True, False, False, False, False] * 10])  # SQLite's try, and then the file's pages
    spell.is_bad = lambda: next(fails, False)
    with closing(SqliteDisk(spell.path)) as disk:
        assert disk.set_aside is None


def test_a_running_site_waits_for_a_read_error_to_pass_and_says_so(spell):
    with closing(SqliteDisk(spell.path)) as disk:
        said = set()
        spell.is_bad = lambda: said.add(disk.read_error) or spell.now_s < 295
        assert asyncio.run(disk.get(["vote"])) == [b"1"]
        assert said == {None, "books.db: Input/output error"} and disk.read_error is None
        spell.last(1000)
        with pytest.raises(OSError):
            asyncio.run(disk.get(["vote"]))
        with pytest.raises(RunFailed):
            asyncio.run(disk.failure())


def test_no_retired_key_is_forgotten_for_a_read_error(spell, tmp_path):
    Authority(tmp_path).issue("north", tmp_path)
    identity, path = Identity.load(tmp_path), tmp_path / "generations.json"
    Record(path, identity.authority_pem).write({"east": 2})
    spell.last(200)
    assert with_earlier_retirements(identity, [path]).generations == {"east": 2}
    spell.last(400)
    plan = SimpleNamespace(everyone=[], version=99)
    assert Generations(plan, identity, path, print, print).least("east") == 2


@pytest.mark.parametrize("name", ["fleet.json", "authority.json"])
def test_no_flipped_bit_changes_which_keys_are_retired(tmp_path, name):
    (authority := Authority(tmp_path)).replace("north")
    authority.issue("east", tmp_path)
    sound = (tmp_path / name).read_bytes()
    for place in range(sound.index(b'"generations"'), len(sound)):
        for bit in range(8):
            (tmp_path / name).write_bytes(sound[:place] + bytes([sound[place] ^ 1 << bit]) + sound[place + 1 :])
            try:
                assert Identity.load(tmp_path).generations == {"north": 2}
                assert Authority(tmp_path).generation("north") == 2
            except BadInput as refusal:
                assert name in str(refusal)
