"""The trainer's end of the link to its daemon, which it starts if none is running."""

import fcntl
import os
import select
import socket
import struct
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from weakref import WeakSet

import msgspec

from skerry.daemon import trainer_messages as messages
from skerry.daemon.folder import StateFolder
from skerry.errors import BAD_INPUT_STATUS, NO_MODEL_STATUS, BadInput, NoModel, RunFailed
from skerry.fleet.bundle import Bundle
from skerry.fleet.task_folder import program_digest

CONNECT_POLL_S = 0.05

_decoder: msgspec.msgpack.Decoder[messages.FromDaemon] = msgspec.msgpack.Decoder(messages.FromDaemon)
_not_for_forks = WeakSet[socket.socket]()


class Stopped(SystemExit):
    """The site was told to stop. Left uncaught, it ends the program with status 0."""


class Outdated(Stopped):
    """The site's task is not the run's. Left uncaught, it ends the program with status 1, to be started again."""

    code = 1


class DaemonGone(RunFailed):
    pass


class Refused(DaemonGone, BadInput, SystemExit):
    """No new start would help, as with a retired key. Left uncaught, it ends the program with status 2."""

    code = BAD_INPUT_STATUS


class AllExcluded(DaemonGone, NoModel, SystemExit):
    """Nor would one now. Left uncaught, it ends the program with status 4."""

    code = NO_MODEL_STATUS


def _ended(text: str, status: int | None, otherwise: type[RunFailed]) -> RunFailed:
    if status not in (BAD_INPUT_STATUS, NO_MODEL_STATUS):
        return otherwise(text)
    print(f"skerry: {text}", file=sys.stderr)  # Python shows no traceback for an exit
    return Refused(text) if status == BAD_INPUT_STATUS else AllExcluded(text)


class DaemonLink:
    def __init__(self, bundle: Bundle, *, starts: bool = True) -> None:
        """A trainer that `starts` no daemon takes a missing one for the word to stop."""
        self._bundle, self._folder = bundle, StateFolder(bundle.state_dir)
        if (connection := _connect(self._folder)) is None and not starts:
            raise Stopped
        self._socket = connection or _start_daemon(bundle, self._folder)
        self._bell, self._ringer = socket.socketpair()
        self._ends = self._socket, self._bell, self._ringer
        _not_for_forks.update(self._ends)
        self._readable = select.poll()
        for each in (self._socket, self._bell):
            self._readable.register(each, select.POLLIN)
        self._sending = threading.Lock()  # the thread that writes a checkpoint reports it
        self.is_stopping = False

    @contextmanager
    def attached(self) -> Iterator[None]:
        """Be the site's one trainer. The lock is a POSIX one, which a loader's forked workers do not inherit."""
        with self._folder.trainer_lock.open("ab") as lock:
            try:
                fcntl.lockf(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except (BlockingIOError, PermissionError):
                raise RunFailed(f"Another program is already training in {self._bundle.path}. Stop it first.") from None
            self.send(
                messages.Attach(self._bundle.plan.digest, task=self._bundle.task_digest, program=program_digest())
            )
            pid = struct.unpack_from("i", self._socket.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, 12))[0]
            try:
                self.receive(None)
            except (Refused, AllExcluded):
                raise
            except DaemonGone as error:
                raise DaemonGone(f"{error} Its process id is {pid}.") from None
            yield

    def send(self, message: messages.FromTrainer) -> None:
        with self._sending, suppress(ConnectionError):  # `receive` will find that the daemon is gone
            self._socket.sendall(messages.frame(message))

    def emit(self, event: str, /, **fields: object) -> None:
        self.send(messages.Event(event, fields))

    def receive(self, timeout_s: float | None, *, may_stop: bool = True) -> messages.FromDaemon | None:
        """The daemon's next message, or None if there is none in time. Raises when told to stop, or if it has ended."""
        ready = self._readable.poll(None if timeout_s is None else 1000 * max(0.0, timeout_s))
        if self.is_stopping and may_stop:
            raise Stopped
        if self.is_stopping or not ready:
            return None
        try:
            (length,) = messages.LENGTH.unpack(self._read(messages.LENGTH.size))
            message = _decoder.decode(self._read(length))
        except ConnectionError:
            message = messages.Failed("it has ended. Run this program again")
        if isinstance(message, messages.Stop):
            self.interrupt()
            return self.receive(0, may_stop=may_stop)
        if isinstance(message, messages.Outdated):
            print(f"skerry: {self._bundle.name} does not train, since {message.reason}.", file=sys.stderr)
            raise Outdated
        if isinstance(message, messages.Failed):
            text = f"The daemon of {self._bundle.path} cannot go on: {message.reason.rstrip('.')}."
            raise _ended(text, message.status, DaemonGone)
        return message

    def interrupt(self) -> None:
        """Safe in a signal handler. Wakes `receive`, which then raises `Stopped`."""
        if not self.is_stopping:
            self.is_stopping = True
            self._ringer.send(b"!")

    def close(self) -> None:
        for each in self._ends:
            each.close()

    def _read(self, size: int) -> bytearray:
        data = bytearray(size)
        missing = memoryview(data)
        while missing:
            if not (count := self._socket.recv_into(missing)):
                raise ConnectionResetError
            missing = missing[count:]
        return data


def _close_in_child() -> None:
    """A fork that kept the link would hide its parent's death from the daemon."""
    for each in _not_for_forks:
        each.close()


os.register_at_fork(after_in_child=_close_in_child)


def _connect(folder: StateFolder) -> socket.socket | None:
    connection = socket.socket(socket.AF_UNIX)
    connection.settimeout(None)
    try:
        with folder.socket_address() as address:
            connection.connect(address)
    except (FileNotFoundError, ConnectionRefusedError):
        connection.close()
        return None
    return connection


def _start_daemon(bundle: Bundle, folder: StateFolder) -> socket.socket:
    """In a session of its own, so that it goes on keeping and voting whatever becomes of this program."""
    log_path = bundle.path / "daemon.log"
    with log_path.open("ab") as log:
        daemon = subprocess.Popen(
            [sys.executable, "-P", "-m", "skerry.daemon", bundle.path],
            stdin=subprocess.DEVNULL,
            stdout=log,
            stderr=log,
            start_new_session=True,
        )
    threading.Thread(target=daemon.wait, name="skerry-reaper", daemon=True).start()
    while (connection := _connect(folder)) is None:
        if daemon.returncode is not None:
            last_words = log_path.read_text(errors="replace").strip().rpartition("\n")[2]
            raise _ended(f"The daemon did not start: {last_words}", daemon.returncode, RunFailed)
        time.sleep(CONNECT_POLL_S)
    return connection
