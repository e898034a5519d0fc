"""What a daemon and its trainer say to each other over the Unix socket in their state folder."""

import struct
import zlib
from importlib import metadata
from typing import Any

import msgspec
from msgspec import Struct

from skerry.daemon.snapshot import TrainerStatus
from skerry.merge.align.dialogue import Offer, Order

LINK_VERSION = zlib.crc32(metadata.version("skerry").encode())  # so that no daemon outlives an upgrade unnoticed
LENGTH = struct.Struct("!Q")


class Attach(Struct, tag=True):
    """Answered with `Welcome`, `Outdated` or `Failed`."""

    plan: str  # its digest
    version: int = LINK_VERSION
    task: str = ""  # the digest of the version that it has loaded
    program: str = ""  # that of its main file, if it is a loop of the user's own


class Report(Struct, tag=True):
    """Sent at every change of state, and often enough in between to show that the trainer is alive."""

    status: TrainerStatus


class Event(Struct, tag=True):
    name: str
    fields: dict[str, Any]


class Said(Struct, tag=True):
    """The answer to `Turn`. None ends the exchange."""

    exchange: int
    payload: bytes | None


class Welcome(Struct, tag=True):
    pass


class Clock(Struct, tag=True):
    """The run's clock, as the reading of this machine's monotonic clock when the run started."""

    start_monotonic_s: float
    cutoff_s: float  # the plan's, or an earlier one that was ordered
    is_paused: bool = False


class Turn(Struct, tag=True):
    """The peer's turn in an exchange. An opening with nothing heard asks the trainer to lead."""

    exchange: int
    round: int
    opening: bool
    heard: bytes | None


class Drop(Struct, tag=True):
    exchange: int


class Stop(Struct, tag=True):
    """Checkpoint and leave."""


class Outdated(Struct, tag=True):
    """Checkpoint and leave, since the task that you have loaded is not the run's."""

    reason: str


class Finished(Struct, tag=True):
    """The final model is on disk."""


class Failed(Struct, tag=True):
    """The daemon is ending without a final model."""

    reason: str
    status: int = 1  # that it exits with


FromTrainer = Attach | Report | Event | Said | Offer
FromDaemon = Welcome | Clock | Turn | Drop | Stop | Outdated | Finished | Failed | Order


def frame(message: FromTrainer | FromDaemon) -> bytes:
    body = msgspec.msgpack.encode(message)
    return LENGTH.pack(len(body)) + body
