"""A durable key-value disk in one SQLite file.

With a write-ahead log and synchronous=FULL, SQLite syncs the log before a commit returns. One thread does all the
work, in the order of the calls, and puts that queue up behind a sync share the next one.

SQLite does not notice a flipped bit inside a value, so each value carries a checksum that covers its key too. A file
that SQLite finds corrupt is renamed, never deleted, and a fresh one takes its place, with every entry that can still be
read: the protocols already survive a disk that forgets. They recover from one only at a start, though. So once
corruption shows in a running site, every call fails, and `failure` ends the site for its supervisor to start again.
A read error only holds the calls up, unless it lasts.

The schema holds the stamp of the run and the site, so another's file is set aside like a corrupt one. Every entry is
marked too, since a backup that is copied beside a newer log gives a file with the pages of both.
"""

import asyncio
import errno
import itertools
import os
import queue
import sqlite3
import threading
from collections.abc import Callable, Iterator, Mapping, Sequence
from concurrent.futures import Future
from contextlib import ExitStack, closing, contextmanager, suppress
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path
from typing import Any, TypeVar

from blake3 import blake3

from skerry.errors import BadInput, RunFailed
from skerry.storage.files import make_folder, opened, sync, unused_name
from skerry.storage.patience import pauses

FORMAT_VERSION = 1  # a later one must differ from it in two bits, and stay under 256: all else is damage
_CACHE_KIB, _PAGE_BYTES = 256, 4096
_VERDICTS, _VERDICTS_ON_BAD_DISK, _PAUSE_S = 5, 20, 0.02
_SUFFIXES = "-wal", "-shm", ""  # a log leaves before its file and arrives after it, so it never lies beside another
# Our statements never change, so a plain error such as "no such column" means that the schema is damaged.
_CORRUPT = (sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB, sqlite3.SQLITE_ERROR)
_IOERR_CORRUPTFS = 8458  # Python names it only if it was built with SQLite 3.34 or later
# Newer versions read large values past their cache, and then report a short file as a failed read.
_UNREADABLE = (sqlite3.SQLITE_IOERR_READ, sqlite3.SQLITE_IOERR_SHORT_READ, _IOERR_CORRUPTFS)
_INSERT = "INSERT OR REPLACE INTO entries (key, checksum, value) VALUES (?, ?, ?)"

T = TypeVar("T")


@dataclass(frozen=True)
class _Job:
    work: Callable[[sqlite3.Connection], Any]
    writes: bool
    outcome: Future[Any] = field(default_factory=Future)


class SqliteDisk:
    """Implements `Disk`. Opening blocks; `set_aside` then names the corrupt or foreign file that was found, if any."""

    def __init__(self, path: Path, stamp: str = "") -> None:
        self.path, self._stamp = path, stamp
        self.set_aside: Path | None = None
        self._corrupt: Future[None] = Future()
        self._corrupt.set_running_or_notify_cancel()
        self.read_error: str | None = None  # set while calls wait for it to pass
        self._descriptor: int | None = None
        self._closed, self._held = threading.Event(), ExitStack()
        make_folder(path.parent)
        with _os_errors(path):
            self._connection = self._open_or_replace()
        self._jobs: queue.SimpleQueue[_Job | None] = queue.SimpleQueue()
        self._thread = threading.Thread(target=self._serve, name=path.name, daemon=True)
        self._thread.start()

    async def put(self, entries: Mapping[str, bytes]) -> None:
        await self._submit(partial(_put, entries=dict(entries)), writes=True)

    async def drop(self, keys: Sequence[str]) -> None:
        rows = [(key,) for key in keys]
        await self._submit(lambda db: db.executemany("DELETE FROM entries WHERE key = ?", rows).close(), writes=True)

    async def get(self, keys: Sequence[str]) -> list[bytes | None]:
        return await self._submit(partial(_get, keys=list(keys), stamp=self._stamp), writes=False)

    async def keys(self, prefix: str = "") -> list[str]:
        return await self._submit(partial(_keys, prefix=prefix, stamp=self._stamp), writes=False)

    async def failure(self) -> None:
        """Raise `RunFailed` once a call has found the file corrupt."""
        await asyncio.wrap_future(self._corrupt)
        raise RunFailed(
            f"{self.path} is corrupt or unreadable. Start the site again: it keeps what it can read, and catches up."
        )

    def close(self) -> None:
        """Finish what was asked so far."""
        self._closed.set()
        self._jobs.put(None)
        self._thread.join()
        self._connection.close()
        self._held.close()

    def _submit(self, work: Callable[[sqlite3.Connection], T], *, writes: bool) -> "asyncio.Future[T]":
        if self._closed.is_set():
            raise OSError(errno.EBADF, "the disk is closed", str(self.path))
        job = _Job(work, writes)
        job.outcome.set_running_or_notify_cancel()  # a put takes effect even if its caller is cancelled
        self._jobs.put(job)
        return asyncio.wrap_future(job.outcome)

    def _serve(self) -> None:
        while True:
            waiting = [self._jobs.get()]
            while not self._jobs.empty():
                waiting.append(self._jobs.get())
            for writes, jobs in itertools.groupby(filter(None, waiting), key=lambda job: job.writes):
                for batch in [list(jobs)] if writes else [[job] for job in jobs]:
                    self._transact(batch)
            if None in waiting:
                return

    def _transact(self, jobs: list[_Job]) -> None:
        try:
            if self._corrupt.done():
                raise OSError(errno.EIO, "the database is corrupt", str(self.path))
            results = self._unless_corrupt(partial(self._commit, jobs))
        except Exception as error:
            failure = _os_error(self.path, error) if isinstance(error, sqlite3.Error) else error
            if _is_corruption(error):
                self._corrupt.set_result(None)
            for job in jobs:
                job.outcome.set_exception(failure)
        else:
            for job, result in zip(jobs, results, strict=True):
                job.outcome.set_result(result)

    def _commit(self, jobs: list[_Job], *, retries: bool = True) -> list[Any]:
        """On a full disk the log cannot grow, but once copied into the file it has room."""
        try:
            with self._connection:
                return [job.work(self._connection) for job in jobs]
        except sqlite3.Error as error:
            if not (retries and _code(error) in (sqlite3.SQLITE_FULL, sqlite3.SQLITE_IOERR_WRITE)):  # or a quota
                raise
        self._connection.execute("PRAGMA wal_checkpoint(PASSIVE)").close()
        return self._commit(jobs, retries=False)

    def _unless_corrupt(self, attempt: Callable[[], T]) -> T:
        """SQLite reports a failed read as corruption. So it must say that time after time, of a file that can be read.

        Raises that error then, or once reads have kept failing. After one has failed, others may, now and then.
        """
        waits, verdicts, needed = pauses(), 0, _VERDICTS
        try:
            while True:
                try:
                    return attempt()
                except (sqlite3.Error, UnicodeDecodeError) as error:
                    if not _is_corruption(error):
                        raise
                    pause_s: float | None = _PAUSE_S
                    try:
                        self._read_through()
                        verdicts += 1
                    except OSError as unread:
                        self.read_error = f"{self.path.name}: {unread.strerror}"
                        verdicts, needed, pause_s = 0, _VERDICTS_ON_BAD_DISK, next(waits, None)
                    if pause_s is None or verdicts == needed:
                        raise
                if self._closed.wait(pause_s):
                    raise OSError(errno.EBADF, "the disk is closed", str(self.path))
        finally:
            self.read_error = None

    def _read_through(self) -> None:
        """Page by page, as SQLite does. The file stays open, since closing it would drop SQLite's locks."""
        if self._descriptor is None:
            self._descriptor = self._held.enter_context(opened(self.path))
        _read_pages(self._descriptor)
        with suppress(FileNotFoundError), opened(Path(f"{self.path}-wal")) as log:
            _read_pages(log)

    def _open_or_replace(self) -> sqlite3.Connection:
        """The file stays where it is until its successor is ready, which it never is while the whole disk fails."""
        try:
            return self._unless_corrupt(partial(_open, self.path, self._stamp))
        except (sqlite3.Error, UnicodeDecodeError) as error:
            self._held.close()
            self._descriptor = None
            if not _is_corruption(error):
                raise
        draft = self.path.with_name(f"{self.path.name}.new")
        for suffix in _SUFFIXES:
            Path(f"{draft}{suffix}").unlink(missing_ok=True)
        with closing(_open(draft, self._stamp)) as fresh, suppress(sqlite3.Error), fresh:  # there may be no room
            fresh.executemany(_INSERT, _sound_rows(self.path, self._stamp))
        self.set_aside = unused_name(self.path, "corrupt")
        _move(self.path, self.set_aside, _SUFFIXES)
        _move(draft, self.path, _SUFFIXES[::-1])
        return _open(self.path, self._stamp)


def read_values(path: Path, keys: Sequence[str], stamp: str = "") -> list[bytes | None]:
    """From the disk of a site, running or not, without changing what it holds. With no stamp, whoever wrote them."""
    with _os_errors(path), closing(_open_to_read(path)) as connection:
        _check_version(connection, path)
        return _get(connection, keys, stamp)


def _schema(stamp: str) -> str:
    owner = f"owner BLOB DEFAULT {_mark(stamp)} /* {stamp} */, " if stamp else ""
    return f"CREATE TABLE entries (key TEXT PRIMARY KEY, {owner}checksum BLOB, value BLOB)"


def _mark(stamp: str) -> str:
    return f"x'{blake3(stamp.encode()).hexdigest(8)}'"


def _is_ours(stamp: str) -> str:
    """A condition on an entry."""
    return f"owner = {_mark(stamp)}" if stamp else "1"


def _open(path: Path, stamp: str) -> sqlite3.Connection:
    connection = sqlite3.connect(path, check_same_thread=False)
    try:
        connection.execute(f"PRAGMA cache_size = -{_CACHE_KIB}")
        version = _check_version(connection, path)
        if not _is_intact(connection, version, stamp) or (version and _refuses_writes(connection, path)):
            raise _Damaged
        connection.execute("PRAGMA journal_mode = WAL")
        connection.execute("PRAGMA synchronous = FULL")
        if version == 0:
            connection.executescript(f"BEGIN; {_schema(stamp)}; PRAGMA user_version = {FORMAT_VERSION}; COMMIT;")
        # A killed process can leave a commit in the log that it never synced. It is about to be read as durable.
        with suppress(FileNotFoundError):
            sync(Path(f"{path}-wal"))  # never the database itself: closing it here would drop SQLite's locks
    except BaseException:
        connection.close()
        raise
    return connection


def _read_pages(descriptor: int) -> None:
    for start in range(0, os.fstat(descriptor).st_size + 1, _PAGE_BYTES):
        os.pread(descriptor, _PAGE_BYTES, start)


def _open_to_read(path: Path) -> sqlite3.Connection:
    return sqlite3.connect(f"{path.absolute().as_uri()}?mode=ro", uri=True)


def _is_intact(connection: sqlite3.Connection, version: int, stamp: str) -> bool:
    """SQLite's `quick_check` would pass a damaged key in the index, and neither check reads the columns' names."""
    schema = connection.execute("SELECT CAST(sql AS BLOB) FROM sqlite_master WHERE type = 'table'").fetchall()
    if version not in (0, FORMAT_VERSION) or schema != ([(_schema(stamp).encode(),)] if version else []):
        return False
    return bool(connection.execute("PRAGMA integrity_check(1)").fetchone() == ("ok",))


def _refuses_writes(connection: sqlite3.Connection, path: Path) -> bool:
    """One bit of the header marks a file as read-only, and no check of SQLite's minds that."""
    try:
        connection.executescript("DELETE FROM entries WHERE 0")
    except sqlite3.Error as error:
        if _code(error) == sqlite3.SQLITE_READONLY and os.access(path, os.W_OK):
            return True
        raise
    return False


class _Damaged(sqlite3.DatabaseError):
    sqlite_errorcode = sqlite3.SQLITE_CORRUPT


def _check_version(connection: sqlite3.Connection, path: Path) -> int:
    version: int = connection.execute("PRAGMA user_version").fetchone()[0]
    if FORMAT_VERSION < version < 256 and (version ^ FORMAT_VERSION).bit_count() > 1:
        raise BadInput(f"{path}: written by a newer skerry, in format {version}. Upgrade skerry on this machine.")
    return version


def _move(path: Path, target: Path, suffixes: Sequence[str]) -> None:
    for suffix in suffixes:
        if (file := Path(f"{path}{suffix}")).exists():
            file.rename(f"{target}{suffix}")
    sync(path.parent)


def _sound_rows(path: Path, stamp: str) -> Iterator[tuple[str, bytes, bytes]]:
    """Reads a corrupt file's table from each end, up to the damage."""
    query = "SELECT CAST(key AS BLOB), CAST(checksum AS BLOB), CAST(value AS BLOB) FROM entries"
    for direction in ("ASC", "DESC"):
        with suppress(sqlite3.Error, UnicodeDecodeError), closing(_open_to_read(path)) as connection:
            for key, checksum, value in connection.execute(
                f"{query} WHERE {_is_ours(stamp)} ORDER BY rowid {direction}"
            ):
                if key and value is not None and checksum == _checksum(name := key.decode(errors="replace"), value):
                    yield name, checksum, value
            return


def _put(connection: sqlite3.Connection, entries: Mapping[str, bytes]) -> None:
    rows = ((key, _checksum(key, value), value) for key, value in entries.items())
    connection.executemany(_INSERT, rows)


def _get(connection: sqlite3.Connection, keys: Sequence[str], stamp: str) -> list[bytes | None]:
    query = "SELECT CAST(checksum AS BLOB), CAST(value AS BLOB) FROM entries WHERE key = ? AND value NOT NULL"
    rows = ((key, connection.execute(f"{query} AND {_is_ours(stamp)}", (key,)).fetchone()) for key in keys)
    return [row[1] if row and row[0] == _checksum(key, row[1]) else None for key, row in rows]


def _keys(connection: sqlite3.Connection, prefix: str, stamp: str) -> list[str]:
    query = f"SELECT CAST(key AS BLOB) FROM entries WHERE key >= ? AND key < ? AND {_is_ours(stamp)} ORDER BY key"
    return [key.decode(errors="replace") for (key,) in connection.execute(query, (prefix, prefix + "\U0010ffff"))]


def _checksum(key: str, value: bytes) -> bytes:
    return blake3(f"{key}\0".encode()).update(value).digest(8)


def _code(error: Exception) -> int:
    """SQLite's extended error code, whose last byte is the primary code."""
    return getattr(error, "sqlite_errorcode", 0)


def _is_corruption(error: Exception) -> bool:
    """Python fails to decode a message of SQLite's that quotes damaged text."""
    return _code(error) in _UNREADABLE or _code(error) & 0xFF in _CORRUPT or isinstance(error, UnicodeDecodeError)


@contextmanager
def _os_errors(path: Path) -> Iterator[None]:
    try:
        yield
    except sqlite3.Error as error:
        raise _os_error(path, error) from error


def _os_error(path: Path, error: sqlite3.Error) -> OSError:
    if _code(error) in (sqlite3.SQLITE_FULL, sqlite3.SQLITE_IOERR_SHMSIZE):  # the second, when opening
        return OSError(errno.ENOSPC, "database or disk is full", str(path))
    return OSError(errno.EIO, str(error), str(path))
